groups:
  - name: fedanswer
    rules:
      - alert: FedanswerTargetDown
        expr: up{job=~"fedanswer.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not respond. Read its unit's journal."

  # Every coordinator exports the series of every enclave, so rules take the maximum by address.
  - name: fedanswer-operator
    rules:
      - record: fedanswer:queries:rate5m
        expr: >
          sum(max by (address) (
            rate(fedanswer_aggregator_queries_answered_total[5m])
            + rate(fedanswer_aggregator_queries_release_limit_exceeded_total[5m])
            + rate(fedanswer_aggregator_queries_quorum_not_met_total[5m])
            + rate(fedanswer_aggregator_queries_overloaded_total[5m])
            + rate(fedanswer_aggregator_queries_unavailable_total[5m])
            + rate(fedanswer_aggregator_queries_internal_error_total[5m])
          ))

      - alert: FedanswerEnclaveNotReady
        expr: max by (role, address) (fedanswer_enclave_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.address }} is not ready. Run `fedanswer policy status`."

      - alert: FedanswerNoAggregator
        expr: max(fedanswer_enclave_ready{role="aggregator"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No aggregator takes questions. Run `fedanswer policy status`.

      - alert: FedanswerNoStoreMajority
        expr: avg(max by (address) (fedanswer_enclave_ready{role="store"})) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Answers cannot be saved. Start every replica.

      - alert: FedanswerStoreDiskFilling
        expr: >-
          min by (address) (fedanswer_store_disk_free_bytes / fedanswer_store_disk_size_bytes) < 0.2
          or min by (address) (predict_linear(fedanswer_store_disk_free_bytes[6h], 7 * 86400)) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.address }} is 80% used, or fills within a week. Enlarge it.

      - alert: FedanswerArchiveFailing
        expr: max by (address) (fedanswer_store_archive_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The store at {{ $labels.address }} cannot keep two archived copies. Its status names the cause.

      - alert: FedanswerStoreDiskFull
        expr: min by (address) (fedanswer_store_disk_free_bytes) < 2^30
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.address }} has under 1 GiB free. Enlarge it now.

      - alert: FedanswerQueriesFailing
        expr: >
          sum(max by (address) (
            rate(fedanswer_aggregator_queries_answered_total[5m])
            + rate(fedanswer_aggregator_queries_release_limit_exceeded_total[5m])
          )) / fedanswer:queries:rate5m < 0.99
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of queries fail. Compare the aggregators' query counters for the cause.

      - alert: FedanswerAnswersSlow
        expr: >
          sum(max by (address) (rate(fedanswer_aggregator_answers_over_3000_ms_total[5m])))
          / fedanswer:queries:rate5m > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of answers take more than 3 s. Check the replicas' CPUs and disks.

      - alert: FedanswerLimitsRefuseWidely
        expr: >
          sum(max by (address) (rate(fedanswer_aggregator_queries_release_limit_exceeded_total[5m])))
          / scalar(fedanswer:queries:rate5m) > 0.1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Daily limits refuse over 10% of queries. Ask a member which silo its refusals name.

      - alert: FedanswerSiloMissed
        expr: >
          max by (silo) (rate(fedanswer_aggregator_silo_missed_total[5m]))
          / scalar(fedanswer:queries:rate5m) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.silo }} misses over 5% of answers. Have it run `fedanswer silo doctor`."

      - alert: FedanswerPolicyExpiring
        expr: max(fedanswer_policy_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The policy expires within 30 days, which stops the service. Propose the next.

  - name: fedanswer-member
    rules:
      - alert: FedanswerSiloNotReady
        expr: fedanswer_silo_state{state="ready"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is paused or recovering. Run `fedanswer silo status`."

      - alert: FedanswerSiloBlocked
        expr: fedanswer_silo_blocked{cause!="pause"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot contribute: {{ $labels.cause }}. Run `fedanswer silo doctor`."

      - alert: FedanswerStoresLostRecords
        expr: fedanswer_silo_store_loss == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The stores lost entries of {{ $labels.instance }}. Run `fedanswer silo doctor`."

      - alert: FedanswerRegistrationLapsing
        expr: fedanswer_silo_registration_end_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The registration lapses within 30 days. Run `fedanswer silo renew`.

      - alert: FedanswerStandbyBehind
        expr: fedanswer_silo_standby_behind == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby of {{ $labels.instance }} cannot take over. Run `fedanswer silo doctor`."

      - alert: FedanswerDeskFailed
        expr: fedanswer_silo_desk_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The desk of {{ $labels.instance }} cannot listen or store. Run `fedanswer silo doctor`."

      - alert: FedanswerReleaseCopyBehind
        expr: fedanswer_silo_release_copy_behind == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has one copy of its release log. Run `fedanswer silo doctor`."

      - alert: FedanswerSiloDisconnected
        expr: fedanswer_silo_aggregator_links == 0 or fedanswer_silo_store_links == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks links to enclaves. Run `fedanswer silo doctor`."

      - alert: FedanswerSiloNotSearching
        expr: >
          sum by (instance) (rate(fedanswer_silo_queries_total{result!~"searched|paused"}[5m]))
          / sum by (instance) (rate(fedanswer_silo_queries_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 5% of queries. Run `fedanswer silo doctor`."

      - alert: FedanswerGatewayErrors
        expr: >
          sum by (instance) (rate(fedanswer_gateway_request_duration_seconds_count{status=~"5.."}[5m]))
          / sum by (instance) (rate(fedanswer_gateway_request_duration_seconds_count[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of requests to {{ $labels.instance }} fail. Read its journal."
