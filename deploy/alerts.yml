# Example alert rules. docs/operations.md has a runbook for each critical one.
groups:
  - name: livestage
    rules:
      - alert: LivestageNoLeader
        expr: |
          max by (job) (livestage_is_leader) == 0
          or max by (job) (up{job="livestage"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads. Check the coordinators and etcd."
      - alert: LivestageHalted
        expr: |
          max by (job, reason) (livestage_halt) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Training is halted: {{ $labels.reason }}. Run livestage status."
      - alert: LivestageDegraded
        expr: |
          max by (job) (livestage_job_state{state="degraded"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A stage has one holder, so commits wait. Start or uncordon a server."
      - alert: LivestageNotCommitting
        expr: |
          max by (job) (changes(livestage_head_step[5m])) == 0
          and max by (job) (livestage_backlog_steps) > 0
          and max by (job) (livestage_job_state{state="running"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Batches wait, but no step has committed for 5 minutes."
      - alert: LivestageFeedIdle
        expr: |
          max by (job) (changes(livestage_head_step[30m])) == 0
          and max by (job) (livestage_backlog_steps) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No batch has arrived for 30 minutes. Check the feed."
      - alert: LivestageBacklogHigh
        expr: |
          livestage_backlog_steps / livestage_backlog_limit_steps > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The batch queue is over 80% full. At the limit, producers get backpressure."
      - alert: LivestageLowRedundancy
        expr: |
          min by (job) (livestage_stage_holders) < max by (job) (livestage_target_holders)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A stage has fewer holders than the target."
      # The target falls with the fleet, so LivestageLowRedundancy alone misses the loss of many workers.
      - alert: LivestageFleetTooSmall
        expr: |
          livestage_target_holders < livestage_configured_holders
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Too few workers are in service for holders_per_stage. Start or uncordon servers."
      - alert: LivestageCoordinatorDown
        expr: |
          livestage_live_coordinators < livestage_coordinators
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader does not hear every coordinator."
      - alert: LivestageWorkerProblem
        expr: |
          livestage_worker_conditions{condition=~"quarantined|problem"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers have condition {{ $labels.condition }}. Run livestage status --workers."
      - alert: LivestageCorruption
        expr: |
          increase(livestage_worker_corruptions_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.worker }} detected corrupt data. Check its disk and memory."
      - alert: LivestageNonFiniteSteps
        expr: |
          increase(livestage_non_finite_steps_total[15m]) > 3
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "Updates are skipped for a non-finite loss or gradient. Check the feed."
