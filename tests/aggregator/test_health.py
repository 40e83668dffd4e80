from fedanswer.enclave.aggregator.health import Stage, SurgeDetector, TrafficController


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


def test_loop_lag_lowers_the_share_only_of_an_aggregator_that_gets_cpu_time():
    shares = []
    for cpu_s, loop_lag_s in [(0.75, 0.03), (0.75, 0.07), (0.75, 0.15), (0.75, 5), (0.3, 0.5)]:
        controller = TrafficController(0, 0)
        controller.update_share(1, cpu_s, is_slow=False, loop_lag_s=loop_lag_s)
        shares.append(controller.share)
    assert shares == [1, 0.8, 0.6, 0.5, 1]


def test_share_falls_again_only_after_clients_could_react():
    controller, shares = TrafficController(0, 0), []
    for now_s in (0.4, 0.8, 1.2):
        controller.update_share(now_s, 0.9 * now_s, is_slow=False, loop_lag_s=0.2)
        shares.append(controller.share)
    assert shares == [0.5, 0.5, 0.3]


def test_only_a_large_step_in_the_request_rate_is_a_surge():
    detector, surging_indexes = SurgeDetector(), []
    for index, request_count in enumerate([20] * 10 + [200] * 10 + [300] * 10):
        detector.request_count += request_count
        if detector.is_surging:
            surging_indexes.append(index)
        detector.finish_sample()
    assert surging_indexes == [10, 11, 12]


def test_stall_outlasts_its_batch_until_another_succeeds():
    stage = Stage()
    stage.start_batch("expired", 10.0)
    stage.finish_batch("expired", 12.5, has_succeeded=False)
    assert stage.is_stalled(15.0)
    stage.start_batch("answered", 15.0)
    stage.finish_batch("answered", 15.1, has_succeeded=True)
    assert not stage.is_stalled(15.1)
