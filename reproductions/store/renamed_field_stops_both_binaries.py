"""A build renames a field of a table's value. The manual says that the previous binary can then run again."""

import json
import signal
import time

from store_cluster import Cluster, create_deposit, run_reproduction


def try_deposit(cluster, account_id):
    request = json.dumps(create_deposit(account_id, 5))
    return cluster.run_command("submit", request, "--timeout-ms", 5000, check=False).returncode == 0


def try_build(cluster, **environment):
    """Return whether the build serves deposits to account 1, which the original build created, and to account 2."""
    cluster.stop_all(signal.SIGKILL)
    cluster.install_build(**environment)
    cluster.start_all()
    if not cluster.wait_until_ready(6, check=False):
        # Another executable has served the replayed requests, with the same results.
        cluster.run_command("keep-state", "--replica", 0, check=False)
    is_serving = cluster.wait_until_ready(6, check=False) and all(
        try_deposit(cluster, account_id) for account_id in (1, 2)
    )
    print(
        f"build {environment}: is_serving={is_serving}, exited replicas {cluster.list_exited_replicas()}"
    )
    print(*(cluster.read_log(replica_id, 1) for replica_id in cluster.replica_ids), sep="\n")
    return is_serving


def reproduce(is_control):
    account_type = "original" if is_control else "renamed"
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_deposit(1, 100))
        cluster.stop_all()

        cluster.install_build(ACCOUNT_TYPE=account_type)
        cluster.start_all()
        if cluster.wait_until_ready(10, check=False):
            print("deposit to the new account 2:", try_deposit(cluster, 2))
            time.sleep(3)
            print("second deposit to account 2:", try_deposit(cluster, 2))
            print("deposit to the old account 1:", try_deposit(cluster, 1))
        if try_build(cluster):
            return None
        try_build(cluster, ACCOUNT_TYPE=account_type)
        return "expected the previous binary to run again, and every replica exits at its start with either binary"


run_reproduction(reproduce)
