"""A rolling upgrade reorders the fields of a table's value, or with ACCOUNT_CHANGE=extended adds an empty one."""

import json
import os
import time

from store_cluster import Cluster, create_deposit, run_reproduction


def reproduce(is_control):
    account_type = "original" if is_control else os.environ.get("ACCOUNT_CHANGE", "reordered")
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_deposit(1, 100))
        cluster.install_build(ACCOUNT_TYPE=account_type)
        for replica_id in cluster.replica_ids:
            cluster.stop_replica(replica_id)
            cluster.start_replica(replica_id)
            if not cluster.wait_until_ready(10, check=False):
                print("the new build refused to start:", cluster.read_log(replica_id, 1))
            cluster.run_command("submit", json.dumps(create_deposit(1, 5)), check=False)
            time.sleep(4)
            if exited_ids := cluster.list_exited_replicas():
                print(cluster.read_log(exited_ids[0], 1))
                cluster.install_build()
                for exited_id in exited_ids:
                    cluster.start_replica(exited_id)
                is_ready = cluster.wait_until_ready(10, check=False)
                print(
                    f"with the previous binary: is_ready={is_ready}",
                    cluster.read_log(exited_ids[0], 1),
                    sep="\n",
                )
                return f"expected the change '{account_type}' to be compatible, and replicas {exited_ids} exited"


run_reproduction(reproduce)
