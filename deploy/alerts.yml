# Prometheus alert rules for a scrape job named onesum, with every aggregator of one deployment as a target.
# An alert about a created task has the label `task`.
# Thresholds suit 180-second rounds. docs/runbooks.md says what to do about each failure.

groups:
  - name: onesum
    rules:
      - alert: OnesumIntakeStopped
        expr: absent(onesum_ready{job="onesum"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No aggregator takes uploads, so the round is paused. /readyz gives the reason.

      - alert: OnesumTaskStopped
        expr: max by (task) (onesum_ready{job="onesum"}) == 0 and on () max(onesum_ready{job="onesum"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}No aggregator takes this task's uploads, although other tasks run. `onesum status` gives the reason."

      - alert: OnesumResultsLate
        expr: max by (task) (onesum_unfinalized_rounds{job="onesum"}) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}A closed round has no outcome. Intake stops after eight such rounds."

      - alert: OnesumAwaitingConfirmation
        expr: max by (task) (onesum_awaiting_confirmation{job="onesum"}) == 1 unless min by (task) (onesum_awaiting_model{job="onesum"}) == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}Too few devices have confirmed the service since the replicas' hosts rebooted. If no disk was reverted, run `onesum confirm`."

      - alert: OnesumEnclaveQuorumLost
        expr: |
          max(sum by (instance) (onesum_replica_member{job="onesum"}))
            <= max(count by (instance) (onesum_replica_member{job="onesum"})) / 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No quorum of enclave replicas can vote.

      # An idle task keeps its last outcome for as long as its open round awaits a model.
      - record: onesum:last_outcome_aborted:unless_idle
        expr: |
          max by (task) (onesum_last_outcome_aborted{job="onesum"})
            unless min by (task) (min_over_time(onesum_awaiting_model{job="onesum"}[5m])) == 1

      - alert: OnesumRoundsAborting
        expr: onesum:last_outcome_aborted:unless_idle == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}Consecutive rounds were aborted. `onesum status` gives the reasons."

      - alert: OnesumRoundAborted
        expr: onesum:last_outcome_aborted:unless_idle == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}The latest round was aborted. `onesum status` gives the reason."

      - alert: OnesumAggregatorUnavailable
        expr: up{job="onesum"} == 0 or max without (task) (onesum_ready{job="onesum"}) == 0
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
          summary: "Enclave replica {{ $labels.replica }} cannot vote, or lacks the seeds of unfinished rounds. A quorum can spare one of four replicas, or two of six."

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

      - alert: OnesumStoreLabelMismatch
        expr: max by (store) (onesum_store_label_mismatch{job="onesum"}) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Store {{ $labels.store }} runs on an empty or wrong disk. Mount its own, or run `onesum set-store`."

      - alert: OnesumLedgerMemberDown
        expr: max by (member) (onesum_ledger_member_up{job="onesum"}) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "etcd member {{ $labels.member }} does not answer, or has no quorum. A second failure stops intake."

      # A component is slow only if every aggregator finds it so. Otherwise that aggregator is the cause.
      - record: onesum:replica_call_seconds:mean1m
        expr: rate(onesum_replica_call_seconds_sum{job="onesum"}[1m]) / (rate(onesum_replica_call_seconds_count{job="onesum"}[1m]) > 0)
      - record: onesum:store_call_seconds:mean1m
        expr: rate(onesum_store_call_seconds_sum{job="onesum"}[1m]) / (rate(onesum_store_call_seconds_count{job="onesum"}[1m]) > 0)
      - record: onesum:ledger_call_seconds:mean1m
        expr: rate(onesum_ledger_call_seconds_sum{job="onesum"}[1m]) / (rate(onesum_ledger_call_seconds_count{job="onesum"}[1m]) > 0)

      - alert: OnesumReplicaSlow
        expr: min by (replica) (onesum:replica_call_seconds:mean1m) > 0.15
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Enclave replica {{ $labels.replica }} takes {{ $value | humanizeDuration }} a call. Check its host's CPU, disk and link."

      - alert: OnesumEnclaveQuorumSlow
        expr: |
          count(min by (replica) (onesum:replica_call_seconds:mean1m) > 0.15)
            >= max(count by (instance) (onesum_replica_call_seconds_count{job="onesum"})) / 2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} enclave replicas are slow, so every receipt waits for one of them."

      - alert: OnesumStoreSlow
        # Large checkpoints take long at every store, so a lower mean counts only beside a faster store.
        expr: |
          min by (store) (onesum:store_call_seconds:mean1m)
            > scalar(clamp(10 * min(onesum:store_call_seconds:mean1m), 0.1, 0.3))
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Store {{ $labels.store }} takes {{ $value | humanizeDuration }} a call. Check its disk and link."

      - alert: OnesumLedgerSlow
        expr: min(onesum:ledger_call_seconds:mean1m) > 0.2
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The ledger takes {{ $value | humanizeDuration }} a call. Check its disks and the links between its members."

      - alert: OnesumAggregatorSlow
        expr: onesum:ledger_call_seconds:mean1m > 0.2 and on () min(onesum:ledger_call_seconds:mean1m) < 0.05
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The ledger is slow for {{ $labels.instance }} but not for another aggregator. Check that node's CPU and link."

      # Over two rounds, and per second of intake, so that a wait for a model does not lower it.
      # It is undefined unless the window has over 180 s of intake, and so every phase of a default round.
      - record: onesum:receipts_per_second:rate6m
        expr: |
          sum by (task) (rate(onesum_committed_updates_total{job="onesum"}[6m]))
            / (1 - avg by (task) (avg_over_time(onesum_awaiting_model{job="onesum"}[6m])) > 0.6)

      - alert: OnesumReceiptRateLow
        expr: onesum:receipts_per_second:rate6m < 0.25 * avg_over_time(onesum:receipts_per_second:rate6m[1h])
        labels: { severity: page }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}Receipts are at under a quarter of the last hour's rate. If no other alert names a cause, check the load balancer and the devices' model."

      - alert: OnesumMemberCountFalling
        expr: |
          max by (task) (onesum_last_outcome_members{job="onesum"}) < 0.5 * max by (task) (avg_over_time(onesum_last_outcome_members{job="onesum"}[1h]))
            unless min by (task) (min_over_time(onesum_awaiting_model{job="onesum"}[4m])) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}The latest rounds had under half of the members of the last hour's."

      - alert: OnesumReplicaJoined
        expr: max(onesum_log_epoch{job="onesum"}) > min(min_over_time(onesum_log_epoch{job="onesum"}[1h]))
        labels: { severity: page }
        annotations:
          summary: The members of the replicas' log have changed. Unless a replica has just started empty, or an operator has upgraded or recovered the replicas, a platform secret was stolen.

      - alert: OnesumLinkPending
        expr: min(onesum_pending_link{job="onesum"}) == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The replicas have not signed a genesis, recovery or roster change. Start them, and run `onesum permit` on their hosts.

      - alert: OnesumUploadsRefused
        expr: sum by (task) (rate(onesum_error_replies_total{job="onesum", code="overloaded"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}Uploads are refused as overloaded. Unless another alert names a slow component, the aggregators lack memory, CPU or bandwidth."

      - alert: OnesumUploadsInvalid
        expr: |
          sum by (task) (rate(onesum_refused_uploads_total{job="onesum"}[10m]))
            > 0.05 * sum by (task) (rate(onesum_committed_updates_total{job="onesum"}[10m]))
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}More than one upload in twenty fails validation. `onesum suspects --isolated` lists the devices."

      - alert: OnesumReplicaRepliesFaulty
        expr: sum by (replica) (increase(onesum_faulty_validation_replies_total{job="onesum"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Enclave replica {{ $labels.replica }} contradicted the others about an upload. Check its host."

      - alert: OnesumReceiptsSlow
        expr: histogram_quantile(0.99, sum by (task, le) (rate(onesum_receipt_seconds_bucket{job="onesum"}[5m]))) > 5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}One receipt in a hundred takes over 5 s. Unless another alert names a slow component, the aggregators lack CPU or bandwidth."

      - alert: OnesumStepFailing
        expr: sum by (instance, task, step) (rate(onesum_step_failures_total{job="onesum"}[2m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ with $labels.task }}Task {{ . }}: {{ end }}The step {{ $labels.step }} keeps failing at {{ $labels.instance }}. Its log has the cause."

      - alert: OnesumEnrolmentKeyExpiring
        expr: onesum_enrolment_key_expiry_timestamp_seconds{job="onesum-enrolment"} - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The key of the enrolment server {{ $labels.instance }} expires within 30 days, and its credentials with it. Run `onesum delegate-enrolment`."
