# Unit tests of alerts.yml: promtool test rules deploy/alerts.test.yml

rule_files: [alerts.yml]

tests:
  - name: one unready aggregator and one lost replica page nobody
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_ready{job="onesum", instance="b"}', values: 0x10 }
      - { series: 'onesum_replica_up{job="onesum", instance="a", replica="0"}', values: 1x10 }
      - { series: 'onesum_replica_up{job="onesum", instance="a", replica="1"}', values: 1x10 }
      - { series: 'onesum_replica_up{job="onesum", instance="a", replica="2"}', values: 1x10 }
      - { series: 'onesum_replica_up{job="onesum", instance="a", replica="3"}', values: 0x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="0"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="1"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="2"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="3"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="OnesumAggregatorUnavailable", severity="ticket"}', value: 1 }
          - { labels: '{alertname="OnesumReplicaDown", severity="ticket"}', value: 1 }

  - name: a lost quorum and a late result page
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_unfinalized_rounds{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="0"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="1"}', values: 1x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="2"}', values: 0x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="3"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="OnesumEnclaveQuorumLost"}', value: 1 }
          - { labels: '{alertname="OnesumResultsLate"}', value: 1 }

  - name: six replicas lose their quorum only with the third
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x20 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="0"}', values: 1x20 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="1"}', values: 1x20 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="2"}', values: 1x20 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="3"}', values: 1x10 0x10 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="4"}', values: 0x20 }
      - { series: 'onesum_replica_member{job="onesum", instance="a", replica="5"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="OnesumEnclaveQuorumLost"}', value: 1 }

  - name: the loss of every aggregator pages, although no metric is left
    interval: 1m
    input_series:
      - { series: 'up{job="onesum", instance="a"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="OnesumIntakeStopped"}', value: 1 }

  - name: an idle task raises no alert, although its last round was aborted
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x30 }
      - { series: 'onesum_last_outcome_aborted{job="onesum", instance="a"}', values: 0 0 0 1x27 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0 0 0 1x27 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: count(max_over_time(ALERTS{alertstate="firing", severity="page"}[30m]))
        eval_time: 30m
        exp_samples: []

  - name: consecutive aborts page, although each round first awaits its model
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x12 }
      - { series: 'onesum_last_outcome_aborted{job="onesum", instance="a"}', values: 1x12 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0 0 0 1 0 0 0 1 0 0 0 1 0 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="OnesumRoundsAborting"}', value: 1 }

  - name: many invalid uploads and one faulty validation reply raise tickets, but a few invalid uploads do not
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x60 }
      - { series: 'onesum_committed_updates_total{job="onesum", instance="a"}', values: 0+1000x60 }
      - { series: 'onesum_refused_uploads_total{job="onesum", instance="a", reason="proof"}', values: 0+10x30 500+200x29 }
      - { series: 'onesum_faulty_validation_replies_total{job="onesum", instance="a", replica="2"}', values: 0x40 1x19 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="OnesumReplicaRepliesFaulty", severity="ticket"}', value: 1 }
          - { labels: '{alertname="OnesumUploadsInvalid", severity="ticket"}', value: 1 }

  - name: a store on a wrong disk is named before it counts as down
    interval: 15s
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_store_up{job="onesum", instance="a", store="1"}', values: 0x20 }
      - { series: 'onesum_store_label_mismatch{job="onesum", instance="a", store="0"}', values: 0x20 }
      - { series: 'onesum_store_label_mismatch{job="onesum", instance="a", store="1"}', values: 1x20 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="OnesumStoreLabelMismatch", severity="ticket", store="1"}', value: 1 }

  - name: a slow replica, a slow store and a lost etcd member are named, and page nobody
    interval: 15s
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="a", replica="0"}', values: 0+1x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="0"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="a", replica="1"}', values: 0+50x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="1"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="2"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="3"}', values: 0+100x20 }
      - { series: 'onesum_store_call_seconds_sum{job="onesum", instance="a", store="0"}', values: 0+1x20 }
      - { series: 'onesum_store_call_seconds_count{job="onesum", instance="a", store="0"}', values: 0+100x20 }
      - { series: 'onesum_store_call_seconds_sum{job="onesum", instance="a", store="2"}', values: 0+16x20 }
      - { series: 'onesum_store_call_seconds_count{job="onesum", instance="a", store="2"}', values: 0+100x20 }
      - { series: 'onesum_ledger_call_seconds_sum{job="onesum", instance="a"}', values: 0+1x20 }
      - { series: 'onesum_ledger_call_seconds_count{job="onesum", instance="a"}', values: 0+100x20 }
      - { series: 'onesum_ledger_member_up{job="onesum", instance="a", member="1"}', values: 0x20 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="OnesumReplicaSlow", severity="ticket", replica="1"}', value: 1 }
          - { labels: '{alertname="OnesumStoreSlow", severity="ticket", store="2"}', value: 1 }
          - { labels: '{alertname="OnesumLedgerMemberDown", severity="ticket", member="1"}', value: 1 }

  - name: two slow replicas page within four minutes, and a slow ledger is named
    interval: 15s
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="a", replica="0"}', values: 0+50x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="0"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="a", replica="1"}', values: 0+50x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="1"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="2"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="3"}', values: 0+100x20 }
      - { series: 'onesum_ledger_call_seconds_sum{job="onesum", instance="a"}', values: 0+50x20 }
      - { series: 'onesum_ledger_call_seconds_count{job="onesum", instance="a"}', values: 0+100x20 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="OnesumReplicaSlow", severity="ticket", replica="0"}', value: 1 }
          - { labels: '{alertname="OnesumReplicaSlow", severity="ticket", replica="1"}', value: 1 }
          - { labels: '{alertname="OnesumEnclaveQuorumSlow", severity="page"}', value: 1 }
          - { labels: '{alertname="OnesumLedgerSlow", severity="ticket"}', value: 1 }

  - name: an aggregator for which everything is slow is named instead of the components
    interval: 15s
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="a", replica="0"}', values: 0+1x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="a", replica="0"}', values: 0+100x20 }
      - { series: 'onesum_replica_call_seconds_sum{job="onesum", instance="b", replica="0"}', values: 0+50x20 }
      - { series: 'onesum_replica_call_seconds_count{job="onesum", instance="b", replica="0"}', values: 0+100x20 }
      - { series: 'onesum_ledger_call_seconds_sum{job="onesum", instance="a"}', values: 0+1x20 }
      - { series: 'onesum_ledger_call_seconds_count{job="onesum", instance="a"}', values: 0+100x20 }
      - { series: 'onesum_ledger_call_seconds_sum{job="onesum", instance="b"}', values: 0+50x20 }
      - { series: 'onesum_ledger_call_seconds_count{job="onesum", instance="b"}', values: 0+100x20 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="OnesumAggregatorSlow", severity="ticket", instance="b"}', value: 1 }

  - name: a collapse of the receipts pages, and smaller rounds raise a ticket
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_committed_updates_total{job="onesum", instance="a"}', values: 0+1000x60 60010+10x20 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0x80 }
      - { series: 'onesum_last_outcome_members{job="onesum", instance="a"}', values: 3000x62 1000x18 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: []
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="OnesumReceiptRateLow", severity="page"}', value: 1 }
          - { labels: '{alertname="OnesumMemberCountFalling", severity="ticket"}', value: 1 }

  - name: the end of training is no collapse of the receipts
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_committed_updates_total{job="onesum", instance="a"}', values: 0+1000x60 60000x20 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0x60 1x20 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 64m
        exp_samples: []
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: []
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []

  - name: an idle task raises no alert after early uploads and a skipped round
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_committed_updates_total{job="onesum", instance="a"}', values: 0+1000x57 60000x22 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0x60 1x20 }
      - { series: 'onesum_last_outcome_members{job="onesum", instance="a"}', values: 3000x61 0x19 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[80m]))
        eval_time: 80m
        exp_samples: []

  - name: a task that resumes raises no alert before its first uploads
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_committed_updates_total{job="onesum", instance="a"}', values: 0+1000x57 60000x7 63000+1000x14 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 0x60 1x3 0x15 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[80m]))
        eval_time: 80m
        exp_samples: []

  - name: a join pages, and a link that stays pending raises a ticket
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x100 }
      - { series: 'onesum_log_epoch{job="onesum", instance="a"}', values: 2x10 3x100 }
      - { series: 'onesum_pending_link{job="onesum", instance="a"}', values: 0x60 1x40 }
    promql_expr_test:
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="OnesumReplicaJoined", severity="page"}', value: 1 }
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="OnesumLinkPending", severity="ticket"}', value: 1 }

  - name: a long wait after a reboot pages, unless the task is idle
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x40 }
      - { series: 'onesum_awaiting_confirmation{job="onesum", instance="a"}', values: 1x40 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 1x20 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - { labels: '{alertname="OnesumAwaitingConfirmation"}', value: 1 }

  - name: only an enrolment key with under 30 days left opens a ticket
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_enrolment_key_expiry_timestamp_seconds{job="onesum-enrolment", instance="a"}', values: 2500000x10 }
      - { series: 'onesum_enrolment_key_expiry_timestamp_seconds{job="onesum-enrolment", instance="b"}', values: 2700000x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="OnesumEnrolmentKeyExpiring"})
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="a"}', value: 1 }

  - name: a stopped or aborting task is named, and no other
    interval: 1m
    input_series:
      - { series: 'onesum_ready{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_ready{job="onesum", instance="a", task="de"}', values: 0x10 }
      - { series: 'onesum_ready{job="onesum", instance="a", task="fr"}', values: 1x10 }
      - { series: 'onesum_last_outcome_aborted{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a"}', values: 1x10 }
      - { series: 'onesum_last_outcome_aborted{job="onesum", instance="a", task="fr"}', values: 1x10 }
      - { series: 'onesum_awaiting_model{job="onesum", instance="a", task="fr"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="OnesumTaskStopped", task="de"}', value: 1 }
          - { labels: '{alertname="OnesumRoundAborted", task="fr"}', value: 1 }
