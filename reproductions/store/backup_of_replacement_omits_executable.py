"""A restored cluster must refuse to replay requests with a changed executable, also if the backup came from a replaced disk.

The backup runs while that replica still replays its peers' log. The control takes it from another replica.
"""

import shutil
import signal
import time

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
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            if cluster.list_exited_replicas():
                print(cluster.read_log(cluster.list_exited_replicas()[0], 1))
                return None if changes_executable else "the only executable was refused"
            waiting_ops = cluster.list_waiting_ops()
            if fees := cluster.read_query("Fees"):
                if fees == [0, 1]:
                    return None
                return f"expected a refusal or the acknowledged fees [0, 1], and read {fees}"
            # The replay has made no progress during the whole timeout of the read.
            if waiting_ops and waiting_ops == cluster.list_waiting_ops():
                return None if changes_executable else "the only executable was refused"
        raise TimeoutError("the restored cluster neither refused nor answered within 50 s")


if __name__ == "__main__":
    run_reproduction(reproduce)
