# Input of `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]
tests:
  # A disk that fills quickly raises an alert while it still has space.
  - interval: 1m
    input_series:
      - {series: 'batchstore_server_disk_capacity_bytes{cluster="c", group="0"}', values: 1000x40}
      - {series: 'batchstore_server_disk_writable_bytes{cluster="c", group="0"}', values: 700-10x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="BatchstoreDiskLow"}', value: 1}
  # A healthy group raises no alert.
  - interval: 1m
    input_series:
      - {series: 'up{cluster="c", group="0", job="batchstore"}', values: 1x40}
      - {series: 'up{cluster="c", node="g", job="batchstore"}', values: 1x40}
      - {series: 'batchstore_gateway_unserved_groups{cluster="c", node="g"}', values: 0x40}
      - {series: 'batchstore_gateway_plan_requests_total{cluster="c", node="g"}', values: 0+1000x40}
      - {series: 'batchstore_gateway_dropped_requests_total{cluster="c", node="g"}', values: 0+5x40}
      - {series: 'batchstore_group_witnesses{cluster="c", group="0", state="valid"}', values: 3x40}
      - {series: 'batchstore_group_witnesses{cluster="c", group="0", state="missing"}', values: 0x40}
      - {series: 'batchstore_group_awaits_witnesses{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_group_accepts_reads{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_group_accepts_writes{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="in_sync"}', values: 200x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="out"}', values: 0x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="unreachable"}', values: 0x40}
      - {series: 'batchstore_group_fault_limit{cluster="c", group="0"}', values: 24x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="0", node="a"}', values: 1x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="0", node="b"}', values: 0x40}
      - {series: 'batchstore_coordinator_plan_requests_total{cluster="c", group="0"}', values: 0+1000x40}
      - {series: 'batchstore_coordinator_busy_replies_total{cluster="c", group="0"}', values: 0+5x40}
      - {series: 'batchstore_group_token_use_ratio{cluster="c", group="0"}', values: 0.7x40}
      - {series: 'batchstore_coordinator_evictions_total{cluster="c", group="0"}', values: 3x40}
      - {series: 'batchstore_coordinator_metadata_errors_total{cluster="c", group="0"}', values: 3x40}
      - {series: 'batchstore_coordinator_etcd_failed_endpoints{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_coordinator_etcd_alarms{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_coordinator_metadata_unusable{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_server_corrupt_symbols_total{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_server_disk_capacity_bytes{cluster="c", group="0"}', values: 1000x40}
      - {series: 'batchstore_server_disk_writable_bytes{cluster="c", group="0"}', values: 300x40}
      - {series: 'batchstore_server_pending_repairs{cluster="c", group="0"}', values: 9x40}
      - {series: 'batchstore_server_symbols_repaired_total{cluster="c", group="0"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  # The standby of group 1 has missed a move.
  - interval: 1m
    input_series:
      - {series: 'batchstore_coordinator_leader{cluster="c", group="0", node="a0"}', values: 1x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="0", node="b0"}', values: 0x40}
      - {series: 'batchstore_coordinator_address_hash{cluster="c", group="0", node="a0"}', values: 7x40}
      - {series: 'batchstore_coordinator_address_hash{cluster="c", group="0", node="b0"}', values: 7x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="1", node="a1"}', values: 1x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="1", node="b1"}', values: 0x40}
      - {series: 'batchstore_coordinator_address_hash{cluster="c", group="1", node="a1"}', values: 7x40}
      - {series: 'batchstore_coordinator_address_hash{cluster="c", group="1", node="b1"}', values: 8x40}
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertname="BatchstoreNoStandby", alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{group="1"}', value: 1}
  # A group with every problem raises every alert.
  - interval: 1m
    input_series:
      - {series: 'up{cluster="c", group="0", job="batchstore"}', values: 0x40}
      - {series: 'up{cluster="c", node="g", job="batchstore"}', values: 0x40}
      - {series: 'batchstore_gateway_unserved_groups{cluster="c", node="g"}', values: 1x40}
      - {series: 'batchstore_gateway_plan_requests_total{cluster="c", node="g"}', values: 0+1000x40}
      - {series: 'batchstore_gateway_dropped_requests_total{cluster="c", node="g"}', values: 0+20x40}
      - {series: 'up{cluster="c", node="w", role="witness", job="batchstore"}', values: 1x40}
      - {series: 'batchstore_group_witnesses{cluster="c", group="0", state="missing"}', values: 2x40}
      - {series: 'batchstore_group_awaits_witnesses{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_group_accepts_reads{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_group_accepts_writes{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="in_sync"}', values: 200x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="out"}', values: 20x40}
      - {series: 'batchstore_group_members{cluster="c", group="0", state="unreachable"}', values: 5x40}
      - {series: 'batchstore_group_fault_limit{cluster="c", group="0"}', values: 24x40}
      - {series: 'batchstore_coordinator_leader{cluster="c", group="0", node="a"}', values: 1x40}
      - {series: 'batchstore_coordinator_plan_requests_total{cluster="c", group="0"}', values: 0+1000x40}
      - {series: 'batchstore_coordinator_busy_replies_total{cluster="c", group="0"}', values: 0+20x40}
      - {series: 'batchstore_group_token_use_ratio{cluster="c", group="0"}', values: 0.9x40}
      - {series: 'batchstore_coordinator_evictions_total{cluster="c", group="0"}', values: 0+1x40}
      - {series: 'batchstore_coordinator_metadata_errors_total{cluster="c", group="0"}', values: 0+1x40}
      - {series: 'batchstore_coordinator_etcd_failed_endpoints{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_coordinator_etcd_alarms{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_coordinator_metadata_unusable{cluster="c", group="0"}', values: 1x40}
      - {series: 'batchstore_server_corrupt_symbols_total{cluster="c", group="0"}', values: 0+1x40}
      - {series: 'batchstore_server_disk_capacity_bytes{cluster="c", group="0"}', values: 1000x40}
      - {series: 'batchstore_server_disk_writable_bytes{cluster="c", group="0"}', values: 0x40}
      - {series: 'batchstore_server_pending_repairs{cluster="c", group="0"}', values: 9x40}
      - {series: 'batchstore_server_symbols_repaired_total{cluster="c", group="0"}', values: 7x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="BatchstoreNodeDown"}', value: 2}
          - {labels: '{alertname="BatchstoreGatewayBypassed"}', value: 1}
          - {labels: '{alertname="BatchstoreNoGateway"}', value: 1}
          - {labels: '{alertname="BatchstoreGatewayOverloaded"}', value: 1}
          - {labels: '{alertname="BatchstoreGroupUnavailable"}', value: 1}
          - {labels: '{alertname="BatchstoreWritesBlocked"}', value: 1}
          - {labels: '{alertname="BatchstoreGroupDegraded"}', value: 1}
          - {labels: '{alertname="BatchstoreFaultLimitExceeded"}', value: 1}
          - {labels: '{alertname="BatchstoreNoStandby"}', value: 1}
          - {labels: '{alertname="BatchstoreWitnessMissing"}', value: 1}
          - {labels: '{alertname="BatchstoreTakeoverAwaitsWitnesses"}', value: 1}
          - {labels: '{alertname="BatchstoreOverloaded"}', value: 1}
          - {labels: '{alertname="BatchstoreTokenLimited"}', value: 1}
          - {labels: '{alertname="BatchstoreCorruptSymbols"}', value: 1}
          - {labels: '{alertname="BatchstoreDiskLow"}', value: 1}
          - {labels: '{alertname="BatchstoreDiskFull"}', value: 1}
          - {labels: '{alertname="BatchstoreRepairStalled"}', value: 1}
          - {labels: '{alertname="BatchstoreFrequentEvictions"}', value: 1}
          - {labels: '{alertname="BatchstoreEtcdMemberDown"}', value: 1}
          - {labels: '{alertname="BatchstoreEtcdAlarm"}', value: 1}
          - {labels: '{alertname="BatchstoreMetadataUnusable"}', value: 1}
          - {labels: '{alertname="BatchstoreEtcdErrors"}', value: 1}
