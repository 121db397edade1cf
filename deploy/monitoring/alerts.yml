# Prometheus alert rules. They expect the scrape job "stagewrite", for one cluster.
groups:
  - name: stagewrite
    rules:
      - alert: StagewriteNoActiveCoordinator
        expr: (sum(stagewrite_coordinator_active) or vector(0)) != 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The cluster does not have exactly one active coordinator."
      - alert: StagewriteNoStandby
        expr: count(stagewrite_coordinator_active) < 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No coordinator could take over."
      - alert: StagewriteJobsWithoutWorkers
        expr: sum(stagewrite_coordinator_running_jobs) > 0 and sum(stagewrite_coordinator_workers) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Jobs wait, and no worker is connected."
      - alert: StagewriteNoProgress
        expr: sum(stagewrite_coordinator_missing_batches) > 0 and sum(rate(stagewrite_coordinator_staged_batches_total[15m])) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Batches are missing, and none has been staged for half an hour."
      - alert: StagewriteJobFailed
        expr: sum(increase(stagewrite_coordinator_failed_jobs_total[15m])) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "A job has failed. The status page has its cause."
      - alert: StagewriteFrequentTakeovers
        expr: sum(increase(stagewrite_coordinator_takeovers_total[1h])) > 3
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "The lease moves often. Check the latency of the store."
      - alert: StagewriteStaleTable
        expr: time() - max by (table) (stagewrite_table_last_commit_timestamp_seconds) > 26 * 3600
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.table }} has had no commit for 26 hours. Limit this rule to nightly tables."
      - alert: StagewriteCertificateExpires
        expr: stagewrite_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
      - alert: StagewriteUsersFileInvalid
        expr: stagewrite_coordinator_users_file_valid == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read its users file, and keeps the last valid one."
