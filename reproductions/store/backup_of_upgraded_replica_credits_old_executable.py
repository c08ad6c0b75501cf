"""A restored cluster must refuse to replay requests with an executable that has never executed them.

A replica returns after an orderly upgrade, and is backed up while it catches up. The control waits until it is ready.
"""

import signal

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control: bool) -> str | None:
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_put(0, 0, 1, 15))
        cluster.stop_all()
        cluster.install_build(EXPIRY_FEE="1000")
        for replica_id in (0, 1):
            cluster.start_replica(replica_id)
        # These requests are small, and take seconds to apply.
        for _ in range(8):
            cluster.submit_requests(*[create_put(0, 0, 20_000, 15)] * 10)
        cluster.submit_requests({"Schedule": {"delay_ms": 0}})
        assert wait_until(lambda: cluster.read_query("Fees") == [0, 1000], 10), "no timer fired"
        cluster.start_replica(2)
        if is_control:
            cluster.wait_until_ready(60)
        backups = cluster.root / "backups"
        arguments = ("backup", "create", "-r", 2, backups)
        assert wait_until(lambda: not cluster.run_command(*arguments, check=False).returncode, 20)
        cluster.stop_all(signal.SIGKILL)
        cluster.directory = cluster.root / "restored"
        result = cluster.run_command(
            "restore", backups, cluster.directory, "--replica-count", 3, "--base-port", 7500
        )
        print(result.stdout, result.stderr)
        cluster.install_build()
        cluster.start_all()
        return cluster.check_restored_fees([0, 1000], EXPIRY_FEE="1000")


run_reproduction(reproduce)
