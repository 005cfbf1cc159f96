groups:
  - name: batchstore
    rules:
      - alert: BatchstoreNodeDown
        expr: up{job="batchstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer scrapes. Read its log."
      - alert: BatchstoreGroupUnavailable
        expr: >-
          count by (cluster, group) (up{job="batchstore", group!=""})
          unless on (cluster, group) batchstore_group_accepts_reads == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader that plans reads. Check its coordinators and etcd."
      - alert: BatchstoreWritesBlocked
        expr: batchstore_group_accepts_writes == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} refuses some or all writes. Check etcd and the servers that are down."
      - alert: BatchstoreGroupDegraded
        expr: sum by (cluster, group) (batchstore_group_members{state!="in_sync"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} positions out of sync."
      - alert: BatchstoreFaultLimitExceeded
        expr: >-
          sum without (state) (batchstore_group_members{state!="in_sync"}) > batchstore_group_fault_limit
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} positions out of sync, which is more than f."
      - alert: BatchstoreNoStandby
        expr: >-
          count by (cluster, group) (
            batchstore_coordinator_leader unless on (cluster, node) (
              batchstore_coordinator_address_hash != on (cluster, group) group_left max by (cluster, group) (
                batchstore_coordinator_address_hash and on (cluster, node) batchstore_coordinator_leader == 1
              )
            )
          ) < 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has no running standby with its leader's cluster.toml."
      - alert: BatchstoreWitnessMissing
        expr: batchstore_group_witnesses{state="missing"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The leader of group {{ $labels.group }} lacks {{ $value }} witnesses. Without their majority, lookups are slower."
      - alert: BatchstoreTakeoverAwaitsWitnesses
        expr: max by (cluster, group) (batchstore_group_awaits_witnesses) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The new leader of group {{ $labels.group }} serves nothing until a majority of the witnesses answers. Start them."
      - alert: BatchstoreOverloaded
        expr: >-
          rate(batchstore_coordinator_busy_replies_total[5m])
          > 0.01 * rate(batchstore_coordinator_plan_requests_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} refuses more than 1% of plan requests with BUSY."
      - alert: BatchstoreTokenLimited
        expr: avg_over_time(batchstore_group_token_use_ratio[5m]) >= 0.75
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            The read budget limits the lookups of group {{ $labels.group }}. If the disks sustain more, raise it
            with `cluster set-read-budget`, or else add servers.
      - alert: BatchstoreGatewayBypassed
        expr: batchstore_gateway_unserved_groups > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reaches no leader of {{ $value }} groups, so its clients bypass it."
      - alert: BatchstoreNoGateway
        expr: max by (cluster) (up{job="batchstore", group="", role!="witness"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway is running, so every lookup asks the leaders."
      - alert: BatchstoreGatewayOverloaded
        expr: >-
          rate(batchstore_gateway_dropped_requests_total[5m])
          > 0.01 * rate(batchstore_gateway_plan_requests_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} drops more than 1% of plan requests. Check the leaders, or add gateways."
      - alert: BatchstoreCorruptSymbols
        expr: increase(batchstore_server_corrupt_symbols_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found corrupt symbols. Check its disk."
      - alert: BatchstoreDiskLow
        expr: >-
          batchstore_server_disk_writable_bytes <= 0.1 * batchstore_server_disk_capacity_bytes
          or predict_linear(batchstore_server_disk_writable_bytes[1h], 4 * 3600) < 0
          and batchstore_server_disk_writable_bytes <= 0.4 * batchstore_server_disk_capacity_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} will soon be full. Drop a table or add space."
      - alert: BatchstoreDiskFull
        expr: batchstore_server_disk_writable_bytes == 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full, so it takes no writes. Drop a table or add space."
      - alert: BatchstoreRepairStalled
        expr: batchstore_server_pending_repairs > 0 and rate(batchstore_server_symbols_repaired_total[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has pending repairs and completes none."
      - alert: BatchstoreFrequentEvictions
        expr: sum by (cluster, group) (increase(batchstore_coordinator_evictions_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps evicting servers. Look for a failing host, or raise lag_timeout_ms."
      - alert: BatchstoreEtcdMemberDown
        expr: max by (cluster) (batchstore_coordinator_etcd_failed_endpoints) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} etcd endpoints are down or have no quorum. `cluster status` names them."
      - alert: BatchstoreEtcdAlarm
        expr: max by (cluster) (batchstore_coordinator_etcd_alarms) > 0
        labels: {severity: critical}
        annotations:
          summary: "etcd has raised an alarm and refuses writes. `cluster status` names it."
      - alert: BatchstoreMetadataUnusable
        expr: max by (cluster, group) (batchstore_coordinator_metadata_unusable) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "etcd's content does not match the servers of group {{ $labels.group }}. See `cluster status`."
      - alert: BatchstoreEtcdErrors
        expr: rate(batchstore_coordinator_metadata_errors_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot use etcd, so it can neither evict a server nor take over."
