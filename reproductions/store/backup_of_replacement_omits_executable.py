"""A restored cluster must refuse to replay requests with a changed executable, also if the backup came from a replaced disk.

The backup runs while that replica still replays its peers' log. The control takes it from another replica.
"""

import shutil
import signal

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control: bool, changes_executable: bool = True) -> str | None:
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        # These requests are small, and take seconds to apply.
        for _ in range(8):
            cluster.submit_requests(*[create_put(0, 0, 20_000, 15)] * 10)
        cluster.stop_replica(2, signal.SIGKILL)
        shutil.rmtree(cluster.directory / "replica-2")
        cluster.submit_requests({"Schedule": {"delay_ms": 0}})
        assert wait_until(lambda: cluster.read_query("Fees") == [0, 1], 10), "no timer fired"
        cluster.start_replica(2)
        backups = cluster.root / "backups"
        arguments = ("backup", "create", "-r", 0 if is_control else 2, backups)
        assert wait_until(lambda: not cluster.run_command(*arguments, check=False).returncode, 20)
        print(cluster.get_status_text())
        cluster.stop_all(signal.SIGKILL)
        cluster.directory = cluster.root / "restored"
        result = cluster.run_command(
            "restore", backups, cluster.directory, "--replica-count", 3, "--base-port", 7500
        )
        print(result.stdout, result.stderr)
        if changes_executable:
            cluster.install_build(EXPIRY_FEE="1000")
        cluster.start_all()
        if changes_executable:
            return cluster.check_restored_fees([0, 1])
        if (fees := cluster.read_fees_or_refusal()) != [0, 1]:
            return f"expected the fees [0, 1] from the only executable, and read {fees}"


if __name__ == "__main__":
    run_reproduction(reproduce)
