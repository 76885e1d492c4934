# Shard 0 is healthy, and shard 1 has every trouble. Shard 2 lost its leader for one scrape.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tidemark_oldest_garbage_seconds{shard="0"}', values: 2+0x70}
      - {series: 'tidemark_oldest_garbage_seconds{shard="1"}', values: 0+60x70}
      - {series: 'tidemark_collector_paused{shard="0"}', values: 0+0x70}
      - {series: 'tidemark_collector_paused{shard="1"}', values: 1+0x70}
      - {series: 'tidemark_unclean_stop{shard="0"}', values: 0+0x70}
      - {series: 'tidemark_unclean_stop{shard="1"}', values: 0+0x60 1+0x9}
      - {series: 'tidemark_doubting{shard="0"}', values: 0+0x60 1+0x9}
      - {series: 'tidemark_doubting{shard="1"}', values: 1+0x70}
      - {series: 'tidemark_marks_total{shard="0"}', values: 0+1x70}
      - {series: 'tidemark_marks_total{shard="1", instance="a"}', values: 7+0x30}
      - {series: 'tidemark_marks_total{shard="1", instance="b"}', values: _x30 7+0x40}
      - {series: 'tidemark_suspect_pinned_bytes', values: 4096+0x70}
      - {series: 'tidemark_call_seconds_count{method="Pin", reason=""}', values: 0+1000x70}
      - {series: 'tidemark_call_seconds_bucket{method="Pin", reason="", le="0.05"}', values: 0+995x70}
      - {series: 'tidemark_call_seconds_count{method="AddLayers", reason=""}', values: 0+980x70}
      - {series: 'tidemark_call_seconds_bucket{method="AddLayers", reason="", le="0.05"}', values: 0+980x70}
      - {series: 'tidemark_call_seconds_count{method="AddLayers", reason="unavailable"}', values: 0+20x70}
      - {series: 'tidemark_shard_leading{shard="0", instance="a"}', values: 1+0x70}
      - {series: 'tidemark_shard_leading{shard="0", instance="b"}', values: 0+0x70}
      - {series: 'tidemark_shard_leading{shard="1", instance="a"}', values: 0+0x70}
      - {series: 'tidemark_shard_leading{shard="2", instance="a"}', values: 1+0x64 0 1+0x4}
      - {series: 'tidemark_replica_ready{shard="0"}', values: 1+0x70}
      - {series: 'tidemark_replica_ready{shard="1"}', values: 0+0x70}
      - {series: 'tidemark_node_problem{instance="a", kind="none"}', values: 0+0x70}
      - {series: 'tidemark_node_problem{instance="a", kind="unreadable_format"}', values: _x10 1+0x60}
      - {series: 'tidemark_node_problem{instance="b", kind="for_one_scrape"}', values: _x65 1 stale}
      - {series: 'tidemark_shard_problem{shard="0", kind="none"}', values: 0+0x70}
      - {series: 'tidemark_shard_problem{shard="0", kind="agent_disk_low"}', values: _x10 1+0x60}
      - {series: 'tidemark_shard_problem{shard="1", kind="any"}', values: _x10 1+0x60}
      - {series: 'tidemark_shard_problem{shard="2", kind="for_one_scrape"}', values: _x65 1 stale}
      - {series: 'tidemark_log_lag_seconds{shard="0"}', values: 1+0x70}
      - {series: 'tidemark_log_lag_seconds{shard="1"}', values: 0+0x60 60+60x9}
      - {series: 'tidemark_log_base_every_seconds{shard="0"}', values: 600+0x70}
      - {series: 'tidemark_log_base_every_seconds{shard="1"}', values: 600+0x70}
      - {series: 'tidemark_log_base_timestamp_seconds{shard="0"}', values: 0+50x70}
      - {series: 'tidemark_log_base_timestamp_seconds{shard="1"}', values: 0+0x70}
      - {series: 'tidemark_mirror_lag_seconds{mirror="a"}', values: 7+0x70}
      - {series: 'tidemark_mirror_lag_seconds{mirror="b"}', values: 0+60x70}
    promql_expr_test:
      - expr: count by (alertname, shard, method) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {value: 1, labels: '{alertname="TidemarkShardHasNoLeader", shard="1"}'}
      - expr: count by (alertname, shard, method) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {value: 1, labels: '{alertname="TidemarkGarbageIsOld", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkGarbageIsOverdue", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkCollectorPaused", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkPausedAfterUncleanStop", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkDoubtLasts", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkMarkStalled", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkSilentHostsPinBytes"}'}
          - {value: 1, labels: '{alertname="TidemarkGrantsAreSlow", method="AddLayers"}'}
          - {value: 1, labels: '{alertname="TidemarkGrantsFail"}'}
          - {value: 1, labels: '{alertname="TidemarkShardHasNoLeader", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkReplicaNotReady", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkLogLags", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkBaseIsOld", shard="1"}'}
          - {value: 1, labels: '{alertname="TidemarkMirrorIsBehind"}'}
          - {value: 1, labels: '{alertname="TidemarkNodeHasProblem"}'}
          - {value: 1, labels: '{alertname="TidemarkAgentHasProblem"}'}
          - {value: 1, labels: '{alertname="TidemarkShardHasProblem", shard="1"}'}
