"""A restored cluster must accept the only executable that ever ran.

A replica returns after an orderly stop, and is backed up while it catches up.
The control waits until it is ready.
"""

import signal
import time

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control: bool) -> str | None:
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_put(0, 0, 1, 15))
        cluster.stop_replica(2)
        # These requests are small, and take seconds to apply.
        for _ in range(8):
            cluster.submit_requests(*[create_put(0, 0, 20_000, 15)] * 10)
        cluster.start_replica(2)
        if is_control:
            cluster.wait_until_ready(60)
        backups = cluster.root / "backups"
        arguments = ("backup", "create", "-r", 2, backups)
        assert wait_until(lambda: not cluster.run_command(*arguments, check=False).returncode, 20)
        cluster.stop_all(signal.SIGKILL)
        cluster.directory = cluster.root / "restored"
        cluster.run_command(
            "restore", backups, cluster.directory, "--replica-count", 3, "--base-port", 7500
        )
        cluster.start_all()
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            if exited_ids := cluster.list_exited_replicas():
                return f"the only executable was refused: {cluster.read_log(exited_ids[0], 1)}"
            if cluster.wait_until_ready(2, check=False):
                return None
        raise TimeoutError("the restored cluster neither stopped nor became ready within 50 s")


run_reproduction(reproduce)
