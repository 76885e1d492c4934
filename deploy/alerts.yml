# Prometheus rules. docs/how-to/monitoring.md says what to do about each, and `make alerts` tests them.
# They expect one job for each cluster.
groups:
  - name: tidemark-reclaimed # P4: a layer with no references is deleted within an hour
    rules:
      - alert: TidemarkGarbageIsOld
        expr: max by (job, shard) (tidemark_oldest_garbage_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "Garbage on shard {{ $labels.shard }} has waited for over 15 minutes."
      - alert: TidemarkGarbageIsOverdue
        expr: max by (job, shard) (tidemark_oldest_garbage_seconds) > 3600
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has broken its promise to delete within an hour."
      - alert: TidemarkCollectorPaused
        expr: max by (job, shard) (tidemark_collector_paused) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Deletion is paused on shard {{ $labels.shard }}; tidemark status says why."
      - alert: TidemarkPausedAfterUncleanStop
        expr: max by (job, shard) (tidemark_unclean_stop) == 1
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps all layers from before an unclean stop. If its disks were not rolled back, run tidemark gc resume --unclean-stop."
      - alert: TidemarkDoubtLasts
        expr: max by (job, shard) (tidemark_doubting) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} still keeps all layers from before an unclean stop; tidemark status names the hosts that it waits for."
      - alert: TidemarkMarkStalled
        expr: max by (job, shard) (tidemark_marks_total) == max by (job, shard) (tidemark_marks_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "No full mark has finished on shard {{ $labels.shard }} for an hour."
      - alert: TidemarkSilentHostsPinBytes
        expr: max by (job) (tidemark_suspect_pinned_bytes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Silent hosts keep bytes that only a fence can free; tidemark status names them."

  - name: tidemark-unpaused # P5: p99 hold grant stays under 50 ms
    rules:
      - alert: TidemarkGrantsAreSlow
        expr: >
          sum by (job, method) (rate(tidemark_call_seconds_bucket{method=~"Pin|AddLayers", le="0.05"}[5m]))
          / sum by (job, method) (rate(tidemark_call_seconds_count{method=~"Pin|AddLayers"}[5m])) < 0.99
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of {{ $labels.method }} calls take more than 50 ms."
      - alert: TidemarkGrantsFail
        expr: >
          sum by (job) (rate(tidemark_call_seconds_count{method=~"Pin|AddLayers", reason=~"unavailable|overloaded"}[5m]))
          / sum by (job) (rate(tidemark_call_seconds_count{method=~"Pin|AddLayers"}[5m])) > 0.001
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of grants get no decision."
      - alert: TidemarkShardHasNoLeader
        expr: max by (job, shard) (tidemark_shard_leading) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} neither grants nor deletes."
      - alert: TidemarkReplicaNotReady
        expr: tidemark_replica_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The replica of shard {{ $labels.shard }} on {{ $labels.instance }} does not keep up."

  - name: tidemark-problems # docs/how-to/monitoring.md lists the kinds
    rules:
      - alert: TidemarkNodeHasProblem
        expr: max by (job, instance, kind) (tidemark_node_problem) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} has the problem {{ $labels.kind }}; tidemark status says what to do."
      - alert: TidemarkShardHasProblem
        expr: max by (job, shard, kind) (tidemark_shard_problem{kind!~"agent_.*|mirror_behind"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has the problem {{ $labels.kind }}; tidemark status says what to do."
      - alert: TidemarkAgentHasProblem
        expr: max by (job, kind) (tidemark_shard_problem{kind=~"agent_.*"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A host's agent has the problem {{ $labels.kind }}; tidemark status names the hosts."

  - name: tidemark-log
    rules:
      - alert: TidemarkLogLags
        expr: max by (job, shard) (tidemark_log_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot ship its log to the bucket, so it publishes and deletes nothing."
      - alert: TidemarkMirrorIsBehind
        expr: max by (job, mirror) (tidemark_mirror_lag_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "The mirror {{ $labels.mirror }} lacks more than the last five minutes; tidemark status says why."
      - alert: TidemarkBaseIsOld
        expr: time() - max by (job, shard) (tidemark_log_base_timestamp_seconds) > 2 * max by (job, shard) (tidemark_log_base_every_seconds)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The log of shard {{ $labels.shard }} has had no new base for two periods, or has none at all."
