# Cases for `promtool test rules`. Two coordinators export the same enclaves.
rule_files: [../../deploy/prometheus/alerts.yml]
tests:
  - name: Limits that refuse 20% of queries alert, but not as failures
    interval: 1m
    input_series:
      - {series: 'fedanswer_aggregator_queries_answered_total{address="a"}', values: 0+80x30}
      - {series: 'fedanswer_aggregator_queries_release_limit_exceeded_total{address="a"}', values: 0+20x30}
      - {series: 'fedanswer_aggregator_queries_quorum_not_met_total{address="a"}', values: 0+0x20 5+5x9}
      - {series: 'fedanswer_aggregator_queries_overloaded_total{address="a"}', values: 0+0x30}
      - {series: 'fedanswer_aggregator_queries_unavailable_total{address="a"}', values: 0+0x30}
      - {series: 'fedanswer_aggregator_queries_internal_error_total{address="a"}', values: 0+0x30}
    alert_rule_test:
      - alertname: FedanswerLimitsRefuseWidely
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Daily limits refuse over 10% of queries. Ask a member which silo its refusals name.}
      - {alertname: FedanswerQueriesFailing, eval_time: 20m, exp_alerts: []}
    promql_expr_test:
      - expr: count(ALERTS{alertname="FedanswerQueriesFailing",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 1}]

  - name: The second failed store of three alerts, and the first does not
    interval: 1m
    input_series:
      - {series: 'fedanswer_enclave_ready{role="store",address="a"}', values: 0+0x10}
      - {series: 'fedanswer_enclave_ready{role="store",address="b"}', values: 1+0x4 0+0x5}
      - {series: 'fedanswer_enclave_ready{role="store",address="c"}', values: 1+0x10}
    alert_rule_test:
      - {alertname: FedanswerNoStoreMajority, eval_time: 4m, exp_alerts: []}
      - alertname: FedanswerNoStoreMajority
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Answers cannot be saved. Start every replica.}

  - name: A failing archive alerts after 10 minutes
    interval: 1m
    input_series:
      - {series: 'fedanswer_store_archive_failing{address="a"}', values: 1x20}
      - {series: 'fedanswer_store_archive_failing{address="b"}', values: 0x10 1x10}
    alert_rule_test:
      - alertname: FedanswerArchiveFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, address: a}
            exp_annotations: {summary: The store at a cannot keep two archived copies. Its status names the cause.}

  - name: A half-empty disk that fills within a week alerts, and a steady one does not
    interval: 1m
    input_series:
      - {series: 'fedanswer_store_disk_free_bytes{address="a"}', values: 5e11-1e8x30}
      - {series: 'fedanswer_store_disk_free_bytes{address="b"}', values: 5e11-1e6x30}
      - {series: 'fedanswer_store_disk_size_bytes{address="a"}', values: 1e12+0x30}
      - {series: 'fedanswer_store_disk_size_bytes{address="b"}', values: 1e12+0x30}
    alert_rule_test:
      - alertname: FedanswerStoreDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, address: a}
            exp_annotations: {summary: "The disk of a is 80% used, or fills within a week. Enlarge it."}

  - name: A failed desk alerts after 2 minutes
    interval: 1m
    input_series:
      - {series: 'fedanswer_silo_desk_failed{instance="a"}', values: 1+0x5}
    alert_rule_test:
      - {alertname: FedanswerDeskFailed, eval_time: 1m, exp_alerts: []}
      - alertname: FedanswerDeskFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The desk of a cannot listen or store. Run `fedanswer silo doctor`.}

  - name: A release log without a current copy alerts after 2 minutes
    interval: 1m
    input_series:
      - {series: 'fedanswer_silo_release_copy_behind{instance="a"}', values: 1+0x5}
    alert_rule_test:
      - {alertname: FedanswerReleaseCopyBehind, eval_time: 1m, exp_alerts: []}
      - alertname: FedanswerReleaseCopyBehind
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a has one copy of its release log. Run `fedanswer silo doctor`.}

  - name: A standby alerts after a minute out of sync
    interval: 1m
    input_series:
      - {series: 'fedanswer_silo_standby_behind{instance="a"}', values: 1+0x5}
    alert_rule_test:
      - {alertname: FedanswerStandbyBehind, eval_time: 0m, exp_alerts: []}
      - alertname: FedanswerStandbyBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The standby of a cannot take over. Run `fedanswer silo doctor`.}

  - name: A registration alerts from 30 days before its end
    interval: 1m
    input_series:
      - {series: fedanswer_silo_registration_end_timestamp_seconds, values: 2592300+0x10}
    alert_rule_test:
      - {alertname: FedanswerRegistrationLapsing, eval_time: 4m, exp_alerts: []}
      - alertname: FedanswerRegistrationLapsing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The registration lapses within 30 days. Run `fedanswer silo renew`.}

  - name: A silo that cannot contribute alerts with its cause
    interval: 1m
    input_series:
      - {series: 'fedanswer_silo_blocked{instance="a",cause="clock"}', values: 1+0x8}
      - {series: 'fedanswer_silo_blocked{instance="b",cause="pause"}', values: 1+0x8}
    alert_rule_test:
      - {alertname: FedanswerSiloBlocked, eval_time: 4m, exp_alerts: []}
      - alertname: FedanswerSiloBlocked
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, cause: clock}
            exp_annotations: {summary: "a cannot contribute: clock. Run `fedanswer silo doctor`."}
