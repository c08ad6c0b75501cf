# Prometheus alert rules. Scrape each cluster in a job of its own, whose name starts with "vsrlog".

groups:
  - name: vsrlog
    rules:
      - alert: VsrlogNotServing
        # A deleted pod leaves service discovery, so a job counts for a day after its last target.
        expr: max by (job) (vsrlog_serving or 0 * max_over_time(up{job=~"vsrlog.*"}[1d])) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $labels.job }} can commit. Run the status command for the reason."
      - alert: VsrlogDiverged
        expr: vsrlog_diverged == 1 or vsrlog_state_refused == 1
        labels: {severity: critical}
        annotations:
          summary: "The results of {{ $labels.instance }} differ from another replica's."
      - alert: VsrlogDiverged
        # An outvoted replica exits, so only its peers can report it.
        expr: max by (job) (vsrlog_outvoted_peers) > 0
        labels: {severity: critical}
        annotations:
          summary: "A replica of {{ $labels.job }} has other results than the majority. Its log gives the ops."
      - alert: VsrlogHistoryLost
        expr: vsrlog_history_lost_segments > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows of history of which no intact copy is left."
      - alert: VsrlogDiskFull
        expr: vsrlog_disk_remaining_bytes == 0 and vsrlog_disk_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
      - alert: VsrlogMemoryLimitReached
        expr: increase(vsrlog_memory_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests, because a voter has no memory for more state."
      - alert: VsrlogMemoryAlmostFull
        expr: vsrlog_state_memory_bytes > 0.9 * vsrlog_state_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The state of {{ $labels.instance }} takes over 90% of the memory that it may use."
      - alert: VsrlogSessionsAlmostFull
        expr: vsrlog_sessions > 0.9 * vsrlog_sessions_limit
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The primary {{ $labels.instance }} has over 90% of max_sessions."
      - alert: FernhollowTableAlmostFull
        expr: >-
          label_replace(fernhollow_accounts > 0.9 * fernhollow_accounts_limit, "table", "accounts", "", "")
          or label_replace(fernhollow_holds > 0.9 * fernhollow_holds_limit, "table", "holds", "", "")
          or label_replace(fernhollow_references > 0.9 * fernhollow_references_limit, "table", "references", "", "")
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The ledger on {{ $labels.instance }} has over 90% of its limit of {{ $labels.table }}."
      - alert: FernhollowDeclinesAtLimit
        expr: increase(fernhollow_transfers_total{result=~"(hold|reference|memory)_limit_reached"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger on {{ $labels.instance }} declines transfers with {{ $labels.result }}."
      - alert: FernhollowShortIdWindow
        expr: fernhollow_id_window_seconds < 600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The ledger on {{ $labels.instance }} accepts only ids of the last {{ $value | humanizeDuration }}."
      - alert: VsrlogDiskFilling
        expr: vsrlog_disk_time_until_full_seconds < 6 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}."
      - alert: VsrlogReplicaDown
        expr: up{job=~"vsrlog.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: VsrlogReplicaMissing
        expr: count by (job) (up{job=~"vsrlog.*"}) < max by (job) (vsrlog_members)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has more members than scrape targets, as when a pod is not scheduled."
      - alert: VsrlogReplicaNotReady
        expr: vsrlog_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its path /ready gives the reason."
      - alert: VsrlogLinkDown
        expr: vsrlog_linked_replicas < on (job) group_left count by (job) (vsrlog_linked_replicas) - 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear every running replica."
      - alert: VsrlogReplicaLagging
        expr: vsrlog_applied_op < on (job) group_left max by (job) (vsrlog_commit_op offset 1m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind the committed log."
      - alert: VsrlogFrequentViewChanges
        expr: max by (job) (changes(vsrlog_view[1h])) > 6
        labels: {severity: warning}
        annotations:
          summary: "The primary of {{ $labels.job }} changes often. The replicas' logs give the reasons."
      - alert: VsrlogSlowCommits
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(vsrlog_commit_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the commits of {{ $labels.instance }} take more than 100 ms."
      - alert: VsrlogSlowSyncs
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(vsrlog_sync_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the syncs of {{ $labels.instance }} take more than 100 ms."
      - alert: VsrlogSlowCheckpoints
        expr: avg_over_time(vsrlog_waiting_for_checkpoint[10m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The checkpoints of {{ $labels.instance }} are too slow for the load."
      - alert: VsrlogDamagedData
        expr: vsrlog_damaged_ops + vsrlog_damaged_chunks + vsrlog_history_damaged_segments > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has damaged data that no peer has repaired."
      - alert: VsrlogFewHistoryCopies
        expr: vsrlog_history_copies < on (job) group_left count by (job) (vsrlog_history_copies) and vsrlog_history_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports that a running replica lacks part of the history."
      - alert: VsrlogArchiveFailing
        expr: vsrlog_archive_failing + vsrlog_archive_damaged_objects > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, or has found damaged objects in it."
      - alert: VsrlogRepeatedStateTransfers
        expr: increase(vsrlog_state_transfers_total[1h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind the retained log."
      - alert: VsrlogWrongClock
        expr: abs(vsrlog_clock_offset_seconds) > 1 or abs(vsrlog_pending_clock_jump_seconds) > 1 or vsrlog_log_time_lead_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} disagrees with the cluster or with log time."
      - alert: VsrlogCertificateExpiring
        expr: vsrlog_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: VsrlogRefusedTraffic
        expr: rate(vsrlog_refused_connections_total[5m]) + rate(vsrlog_rejected_messages_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections or messages. Its log gives the reason."
