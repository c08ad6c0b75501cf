"""A lagging replica must keep its log of 0.1.0 until the import (P109; docs/ledger.md).

Replica 2 stops under 0.1.0 with the log from op 1, and the others then trim beyond its head. All
three start with the new binary, and the operator runs `import-log`. With CONTROL=1, replica 2 keeps
running and does not lag. Expected: `export` has every transfer that the log of replica 2 had.
"""

from cluster_support import IS_CONTROL, ProductFault, run_script
from old_ledger import create_old_ledger, find_export_fault, submit_batch


def run_scenario(work_directory):
    cluster, last_expired_op = create_old_ledger(work_directory)
    small_config_path = cluster.directory / "small.toml"
    small_config_path.write_text(cluster.config_path.read_text() + "log_retention_mib = 1\n")
    for replica_id in [0, 1]:
        cluster.stop_replicas(replica_id)
        cluster.start_replicas(replica_id, config_path=small_config_path)
        cluster.wait_until_ready()
    if not IS_CONTROL:
        cluster.stop_replicas(2)
    for _ in range(120):
        submit_batch(cluster)
    print("trimmed ops:", [it["trimmed_op"] for it in cluster.list_replica_statuses()])
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    print(cluster.run_checked("import-log").strip())
    if fault := find_export_fault(cluster, last_expired_op):
        raise ProductFault(fault)


run_script(run_scenario)
