# Prometheus alert rules for a scrape job named onesum, with every aggregator of one task as a target.
# Thresholds suit 180-second rounds. docs/operations.md says what to do about each failure.

groups:
  - name: onesum
    rules:
      - alert: OnesumIntakeStopped
        expr: absent(onesum_ready{job="onesum"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No aggregator takes uploads, so the round is paused. /readyz gives the reason.

      - alert: OnesumResultsLate
        expr: max(onesum_unfinalized_rounds{job="onesum"}) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: A closed round has no outcome. Intake stops after eight such rounds.

      - alert: OnesumEnclaveQuorumLost
        expr: max(sum by (instance) (onesum_replica_up{job="onesum"})) < 3
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Fewer than three enclave replicas can vote.

      # An idle task keeps its last outcome for as long as its open round awaits a model.
      - record: onesum:last_outcome_aborted:unless_idle
        expr: |
          max(onesum_last_outcome_aborted{job="onesum"})
            unless min(min_over_time(onesum_awaiting_model{job="onesum"}[5m])) == 1

      - alert: OnesumRoundsAborting
        expr: onesum:last_outcome_aborted:unless_idle == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: Consecutive rounds were aborted. `onesum status` gives the reasons.

      - alert: OnesumRoundAborted
        expr: onesum:last_outcome_aborted:unless_idle == 1
        labels: { severity: ticket }
        annotations:
          summary: The latest round was aborted. `onesum status` gives the reason.

      - alert: OnesumAggregatorUnavailable
        expr: up{job="onesum"} == 0 or onesum_ready{job="onesum"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down or takes no uploads."

      - alert: OnesumAggregatorRestarting
        expr: changes(process_start_time_seconds{job="onesum"}[30m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: OnesumReplicaDown
        expr: max by (replica) (onesum_replica_up{job="onesum"}) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Enclave replica {{ $labels.replica }} cannot vote. A second failure stops intake and results."

      - alert: OnesumReplicaMemoryHigh
        expr: max by (replica) (onesum_replica_peak_memory_bytes{job="onesum"}) > 48e6
        labels: { severity: ticket }
        annotations:
          summary: "Enclave replica {{ $labels.replica }} has used three quarters of its 64 MB."

      - alert: OnesumStoreDown
        expr: min by (store) (onesum_store_up{job="onesum"}) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Store {{ $labels.store }} takes no writes from some aggregator. A second failure stops intake."

      - alert: OnesumUploadsRefused
        expr: sum(rate(onesum_error_replies_total{job="onesum", code="overloaded"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: An aggregator has used up its staging budget, connections or bandwidth. Raise that, or add an aggregator.

      - alert: OnesumUploadsInvalid
        expr: |
          sum(rate(onesum_refused_uploads_total{job="onesum"}[10m]))
            > 0.05 * sum(rate(onesum_committed_updates_total{job="onesum"}[10m]))
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: More than one upload in twenty fails validation. `onesum suspects --isolated` lists the devices.

      - alert: OnesumReplicaRepliesFaulty
        expr: sum by (replica) (increase(onesum_faulty_validation_replies_total{job="onesum"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Enclave replica {{ $labels.replica }} gave a wrong validation reply. Check its host."

      - alert: OnesumReceiptsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(onesum_receipt_seconds_bucket{job="onesum"}[5m]))) > 5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One receipt in a hundred takes over 5 s. Check the stores' disks and the ledger.

      - alert: OnesumStepFailing
        expr: sum by (instance, step) (rate(onesum_step_failures_total{job="onesum"}[2m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The step {{ $labels.step }} keeps failing at {{ $labels.instance }}. Its log has the cause."
