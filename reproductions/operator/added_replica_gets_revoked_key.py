"""`member add` must not hand out the revoked key of a removed replica, if it has `authority.key`.

Replica 3 is added and removed. The operator returns to the cluster.toml from before, which lists
exactly the current members.
CONTROL=1 keeps the file with the removed entry. Expected: `member add` of another machine succeeds.
"""

import shutil
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, wait_until


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(3)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    first_config = cluster.config_path.read_text()
    replica_id = cluster.complete_member_command(
        "add", "--standby", "--zone", 0, cluster.get_address(3)
    )
    time.sleep(2)
    cluster.run_checked("member", "remove", replica_id)
    cluster.stop_replicas(replica_id)
    shutil.rmtree(cluster.directory / f"replica-{replica_id}")
    if not IS_CONTROL:
        cluster.config_path.write_text(first_config)
    process, replica_id = cluster.begin_member_command(
        "add", "--standby", "--zone", 0, cluster.get_address(4)
    )
    cluster.start_replicas(replica_id)
    wait_until(lambda: process.poll() is not None, 20)
    if process.poll() != 0:
        raise ProductFault(
            f"replica {replica_id} does not join: {cluster.read_log(replica_id)[-600:]}"
        )


run_script(run_scenario)
