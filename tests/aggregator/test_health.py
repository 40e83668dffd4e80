from fedanswer.enclave.aggregator.health import Stage, TrafficController


def test_failed_batches_are_not_progress():
    verdicts = []
    for has_succeeded in (True, False):
        stage = Stage()
        stage.start_batch("first", 10.0)
        stage.start_batch("second", 10.1)
        stage.finish_batch("first", 10.9, has_succeeded)
        verdicts.append(stage.is_stalled(11.0))
    assert verdicts == [False, True]


def test_slow_batch_is_reported_once():
    stage = Stage()
    stage.start_batch("batch", 10.0)
    stage.finish_batch("batch", 10.2, has_succeeded=True)
    assert [stage.pop_is_slow(10.3), stage.pop_is_slow(10.4)] == [True, False]


def test_share_falls_on_a_slow_link_with_idle_cpu_and_recovers():
    controller = TrafficController(0, 0)
    for now_s in range(1, 11):
        controller.update_share(now_s, 0, is_slow=True)
    assert controller.share == 0.1
    for now_s in range(11, 31):
        controller.update_share(now_s, 0, is_slow=False)
    assert controller.share == 1


def test_backlog_lowers_the_share_only_of_an_aggregator_that_gets_cpu_time():
    shares = []
    for cpu_s, intake_wait_s in [(0.75, 0), (0.75, 0.5), (0.3, 0.5)]:
        controller = TrafficController(0, 0)
        controller.update_share(1, cpu_s, is_slow=False, intake_wait_s=intake_wait_s)
        shares.append(controller.share)
    assert shares == [1, 0.8, 1]


def test_stall_outlasts_its_batch_until_another_succeeds():
    stage = Stage()
    stage.start_batch("expired", 10.0)
    stage.finish_batch("expired", 12.5, has_succeeded=False)
    assert stage.is_stalled(15.0)
    stage.start_batch("answered", 15.0)
    stage.finish_batch("answered", 15.1, has_succeeded=True)
    assert not stage.is_stalled(15.1)
