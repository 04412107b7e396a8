# The coordinators decide what is unhealthy, and report it as livestage_condition, so these rules only say
# for how long each condition may last. `livestage status` gives the details and what to do.
groups:
  - name: livestage
    rules:
      # Only the leader reports most conditions. A scrape that finds no leader must not restart `for`.
      - record: job:livestage_condition:max
        expr: |
          max by (job, kind, severity) (
            livestage_condition or (max_over_time(livestage_condition[2m]) unless on (job) livestage_healthy)
          )
      # Each leader starts new series of the counters. These rules join them.
      - record: job:livestage_non_finite_steps_total:max
        expr: max by (job) (livestage_non_finite_steps_total)
      - record: worker:livestage_worker_corruptions_total:max
        expr: max by (job, worker) (livestage_worker_corruptions_total)
      - alert: LivestageNoLeader
        expr: |
          max by (job) (livestage_is_leader) == 0
          or (
            max by (job) (up) == 0
            and on (job) (up{job=~"livestage.*"} or last_over_time(livestage_is_leader[7d]))
          )
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads. Check the coordinators and etcd."
      - alert: LivestageHalted
        expr: |
          max by (job, reason) (livestage_halt == 1 and on (job, instance) livestage_condition{kind="halted"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Training is halted: {{ $labels.reason }}. Run livestage status."
      - alert: LivestageDegraded
        expr: |
          max by (job) (job:livestage_condition:max{kind="degraded"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A stage has one holder, so commits wait. Start or uncordon a server."
      - alert: LivestageNotCommitting
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"step_stuck|stage_unresponsive"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The next step does not commit. Run livestage status."
      - alert: LivestageFeedIdle
        expr: |
          max by (job) (job:livestage_condition:max{kind="feed_idle", severity="critical"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No batch has arrived for over 15 minutes. Check the feed."
      - alert: LivestageEtcdAlarm
        expr: |
          max by (job) (job:livestage_condition:max{kind="store_alarm"})
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "etcd has raised an alarm, such as NOSPACE, and refuses writes."
      - alert: LivestageMajorityLost
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"store_majority_lost|coordinator_majority_lost"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of the coordinators or of etcd is reachable and can write."
      - alert: LivestageDataUnavailable
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"store_behind|log_unavailable"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The metadata store or the live coordinators' logs lack committed data."
      - alert: LivestageEtcdMemberUnhealthy
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"store_member_(down|lagging|diverged)|store_link_down"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An etcd member is down, lags, has diverged or lacks a peer link. Stop no other coordinator host."
      - alert: LivestageCoordinatorDown
        expr: |
          max by (job) (job:livestage_condition:max{kind="coordinator_down"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator is down. Stop no other."
      - alert: LivestageCoordinatorLinkDown
        expr: |
          max by (job) (job:livestage_condition:max{kind="coordinator_link_down"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator lacks a link that it would need to lead. Run livestage status."
      - alert: LivestageCoordinatorLogIncomplete
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"coordinator_changing|coordinator_refilling|coordinator_disk_problem|log_damaged"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator does not vote, or its log is refilling, damaged or not writable. Stop no other coordinator."
      - alert: LivestageCoordinatorDiskFilling
        expr: |
          max by (job) (job:livestage_condition:max{kind="coordinator_disk_filling"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log will fill a coordinator's disk within a week. Add space, or trim the log."
      - alert: LivestageSnapshotFailed
        expr: |
          max by (job) (job:livestage_condition:max{kind="snapshot_failed"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A coordinator cannot take snapshots, so a recovery may take longer. Run livestage status."
      - alert: LivestageBackupOverdue
        expr: |
          max by (job) (job:livestage_condition:max{kind="backup_overdue"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The newest backup is too old, and trims wait for the next. Check livestage backup."
      - alert: LivestageCertificatesExpiring
        expr: |
          max by (job) (job:livestage_condition:max{kind="certificates_expiring"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The fleet's certificates expire within 90 days. Run livestage renew."
      - alert: LivestageNotStarting
        expr: |
          max by (job) (job:livestage_condition:max{kind="starting"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some stage still lacks two holders for the first step."
      - alert: LivestageDrainAtRisk
        expr: |
          max by (job) (job:livestage_condition:max{kind="drain_at_risk"})
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "A draining server has no replacement in time. Start or uncordon a server."
      - alert: LivestageLowRedundancy
        expr: |
          max by (job) (job:livestage_condition:max{kind="low_redundancy"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A stage has fewer holders than configured."
      - alert: LivestageWorkerProblem
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"worker_problem|worker_quarantined"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A worker has a problem or is quarantined. Run livestage status --workers."
      - alert: LivestageSlowHolder
        expr: |
          max by (job) (job:livestage_condition:max{kind=~"slow_holder|worker_starved"})
        for: 10m
        labels: {severity: notice}
        annotations:
          summary: "A holder delays most commits, or gets no CPU time. Run livestage status."
      - alert: LivestageBacklogHigh
        expr: |
          max by (job) (job:livestage_condition:max{kind="backlog_high"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The batch queue is over 80% full. At the limit, producers get backpressure."
      - alert: LivestageFleetTooSmall
        expr: |
          max by (job) (job:livestage_condition:max{kind="fleet_too_small"})
        for: 15m
        labels: {severity: notice}
        annotations:
          summary: "Too few workers are registered for holders_per_stage. Add servers."
      - alert: LivestagePaused
        expr: |
          max by (job) (job:livestage_condition:max{kind="paused"})
        for: 15m
        labels: {severity: notice}
        annotations:
          summary: "Training has been paused for 15 minutes. Run livestage resume."
      - alert: LivestageFeedLate
        expr: |
          max by (job) (job:livestage_condition:max{kind="feed_idle", severity="notice"})
        for: 5m
        labels: {severity: notice}
        annotations:
          summary: "No batch has arrived for much longer than the feed's period. Check the feed."
      # The condition ends with the next step, so the counter shows the steps between two scrapes.
      - alert: LivestageNonFiniteSteps
        expr: |
          increase(job:livestage_non_finite_steps_total:max[15m]) > 0
          or max by (job) (job:livestage_condition:max{kind="non_finite_step"})
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "Updates are skipped for a non-finite loss or gradient. Check the feed."
      # The second case is damage that is found before the first scrape, or during a long outage.
      - alert: LivestageCorruption
        expr: |
          increase(worker:livestage_worker_corruptions_total:max[1h]) > 0
          or (
            worker:livestage_worker_corruptions_total:max > 0
            unless worker:livestage_worker_corruptions_total:max == last_over_time(worker:livestage_worker_corruptions_total:max[1d] offset 1h)
          )
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.worker }} detected corrupt data. Check its disk and memory."
      # It needs `livestage validate --follow`. The last result of a command that has ended counts for a day.
      - alert: LivestageForecastWorseThanNaive
        expr: |
          avg by (job, name) (avg_over_time(livestage_validation_metric{metric="mae"}[3h]))
          > avg by (job, name) (avg_over_time(livestage_validation_metric{metric="seasonal_mae"}[3h]))
          and time() - max by (job, name) (max_over_time(livestage_validation_timestamp_seconds[3h])) < 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "On {{ $labels.name }}, the model is worse than the seasonal naive forecast. Check the feed."
      # Conditions that alternate never last long enough for their own alerts.
      - alert: LivestageUnhealthy
        expr: |
          max by (job) (max_over_time(livestage_is_leader[2m])) unless on (job) livestage_healthy == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The job has not been healthy for 30 minutes. Run livestage status."
