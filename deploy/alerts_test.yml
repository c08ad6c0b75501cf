# Makes each alert fire. Run it with: promtool test rules alerts_test.yml

rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogNotServing",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_diverged{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogDiverged",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_history_lost_segments{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogHistoryLost",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_disk_remaining_bytes{job="vsrlog",instance="a"}', values: 0x90}
      - {series: 'vsrlog_disk_bytes{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogDiskFull",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_memory_refusals_total{job="vsrlog",instance="a"}', values: 0+5x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogMemoryLimitReached",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_state_memory_bytes{job="vsrlog",instance="a"}', values: 95x90}
      - {series: 'vsrlog_state_memory_limit_bytes{job="vsrlog",instance="a"}', values: 100x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogMemoryAlmostFull",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_disk_time_until_full_seconds{job="vsrlog",instance="a"}', values: 600x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogDiskFilling",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogReplicaDown",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_ready{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogReplicaNotReady",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_linked_replicas{job="vsrlog",instance="a"}', values: 0x90}
      - {series: 'vsrlog_linked_replicas{job="vsrlog",instance="b"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogLinkDown",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_applied_op{job="vsrlog",instance="a"}', values: 1x90}
      - {series: 'vsrlog_commit_op{job="vsrlog",instance="a"}', values: 0+5x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogReplicaLagging",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_view{job="vsrlog",instance="a"}', values: 0+5x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogFrequentViewChanges",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_commit_duration_seconds_bucket{job="vsrlog",instance="a",le="0.1"}', values: 0x90}
      - {series: 'vsrlog_commit_duration_seconds_bucket{job="vsrlog",instance="a",le="0.5"}', values: 0+60x90}
      - {series: 'vsrlog_commit_duration_seconds_bucket{job="vsrlog",instance="a",le="+Inf"}', values: 0+60x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogSlowCommits",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_sync_duration_seconds_bucket{job="vsrlog",instance="a",le="0.1"}', values: 0x90}
      - {series: 'vsrlog_sync_duration_seconds_bucket{job="vsrlog",instance="a",le="0.5"}', values: 0+60x90}
      - {series: 'vsrlog_sync_duration_seconds_bucket{job="vsrlog",instance="a",le="+Inf"}', values: 0+60x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogSlowSyncs",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_waiting_for_checkpoint{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogSlowCheckpoints",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_damaged_ops{job="vsrlog",instance="a"}', values: 0x90}
      - {series: 'vsrlog_damaged_chunks{job="vsrlog",instance="a"}', values: 1x90}
      - {series: 'vsrlog_history_damaged_segments{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogDamagedData",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_history_copies{job="vsrlog",instance="a"}', values: 0x90}
      - {series: 'vsrlog_history_bytes{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogFewHistoryCopies",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_archive_failing{job="vsrlog",instance="a"}', values: 1x90}
      - {series: 'vsrlog_archive_damaged_objects{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogArchiveFailing",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_state_transfers_total{job="vsrlog",instance="a"}', values: 0+5x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogRepeatedStateTransfers",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_clock_offset_seconds{job="vsrlog",instance="a"}', values: -5x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogWrongClock",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_certificate_expiry_time_seconds{job="vsrlog",instance="a"}', values: 86400x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogCertificateExpiring",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_refused_connections_total{job="vsrlog",instance="a"}', values: 0+5x90}
      - {series: 'vsrlog_rejected_messages_total{job="vsrlog",instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogRefusedTraffic",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="vsrlog",instance="a"}', values: 1x10 stale}
      - {series: 'vsrlog_serving{job="vsrlog",instance="a"}', values: 1x10 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogNotServing",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="vsrlog",instance="a"}', values: 1x90}
      - {series: 'vsrlog_members{job="vsrlog",instance="a"}', values: 2x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogReplicaMissing",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_outvoted_peers{job="vsrlog",instance="a"}', values: 1x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogDiverged",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'vsrlog_sessions{job="vsrlog",instance="a"}', values: 95x90}
      - {series: 'vsrlog_sessions_limit{job="vsrlog",instance="a"}', values: 100x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VsrlogSessionsAlmostFull",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'fernhollow_accounts{job="vsrlog",instance="a"}', values: 95x90}
      - {series: 'fernhollow_accounts_limit{job="vsrlog",instance="a"}', values: 100x90}
      - {series: 'fernhollow_holds{job="vsrlog",instance="a"}', values: 5x90}
      - {series: 'fernhollow_holds_limit{job="vsrlog",instance="a"}', values: 100x90}
      - {series: 'fernhollow_references{job="vsrlog",instance="a"}', values: 95x90}
      - {series: 'fernhollow_references_limit{job="vsrlog",instance="a"}', values: 100x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FernhollowTableAlmostFull",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'fernhollow_transfers_total{job="vsrlog",instance="a",result="hold_limit_reached"}', values: 0+1x90}
      - {series: 'fernhollow_transfers_total{job="vsrlog",instance="a",result="ok"}', values: 0+9x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FernhollowDeclinesAtLimit",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'fernhollow_id_window_seconds{job="vsrlog",instance="a"}', values: 20x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FernhollowShortIdWindow",alertstate="firing"})', eval_time: 70m, exp_samples: [{value: 1}]}
