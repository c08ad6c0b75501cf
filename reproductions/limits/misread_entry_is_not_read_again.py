"""An entry that reads wrongly during a start, and correctly afterwards, must become available again.

Steps:
1. Start one replica with default settings, append two records, and stop it.
2. Flip a bit of the first record, start the replica, and restore the bit 2 s later.

Expected: the replica is ready within 75 s, which includes a pass of the scrubber.
CONTROL=1 flips no bit. Requires root.
"""

import mmap
import signal
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until


def test_misread():
    def flip_bit():
        with (
            open(f"{cluster.get_data_directory(0)}/wal-0000000001", "r+b") as file,
            mmap.mmap(file.fileno(), 0) as content,
        ):
            content[content.find(b"marker") + 6] ^= not IS_CONTROL

    with Cluster("vsrlog", 1, 27580) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        for record in ("marker-1", "last"):
            cluster.run_command("append", record)
        cluster.kill_replicas([0], signal.SIGTERM)
        flip_bit()
        cluster.start_replicas()
        time.sleep(2)
        flip_bit()
        is_ready = wait_until(cluster.is_ready, 75)
        log_message(*cluster.run_command("status"))
        cluster.kill_replicas([0], signal.SIGTERM)
        cluster.start_replicas()
        cluster.wait_until_ready(20, ProductFault)
        if not is_ready:
            raise ProductFault(
                f"the replica waited for 75 s; after a restart, `tail` returns {cluster.run_command('tail')}"
            )


run_test(test_misread)
