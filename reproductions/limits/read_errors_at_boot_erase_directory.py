"""Read errors during a start must not destroy an intact data directory.

Steps:
1. Start REPLICA_COUNT (3) replicas with default settings, append 1,000 records, and stop them with SIGTERM.
2. Start them while reads of the files that match FILE_PATTERN (all files) fail with EIO for 2 s.
   Writes work, and the fault changes no stored byte.
3. Restart them without a fault.

Expected: the cluster serves all records. A replica may exit or wait in step 2.
CONTROL=1 leaves the read errors out. Requires root.

FILE_PATTERN=superblock or FILE_PATTERN=chunk-index limits the errors to two small files.
FAULTY_COUNT limits them to that many replicas. With STOPS_DURING_ERRORS=1, they last until the replicas stop.
TRIMS_LOG=1 first appends and trims 900 MiB, so that the replicas have a checkpoint and have recycled log segments.
"""

import json
import os
import signal
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

TRIMS_LOG = os.environ.get("TRIMS_LOG") == "1"


def test_read_errors():
    with Cluster(
        "vsrlog", int(os.environ.get("REPLICA_COUNT", 3)), 27510, disk_mib=2600
    ) as cluster:
        cluster.enable_io_faults()
        cluster.start_replicas()
        cluster.wait_until_ready()
        for _ in range(18 * TRIMS_LOG):
            assert cluster.append_records(50, 60000)[0] == 0
            last_op = json.loads(cluster.run_command("tail", "-n", 1, "--json")[1])["op"]
            assert cluster.run_command("trim", "--before-op", last_op + 1)[0] == 0
        records = "\n".join(f"record-{index}-{'x' * 3000}" for index in range(1000))
        assert cluster.run_command("append", input_bytes=records.encode())[0] == 0
        time.sleep(3)
        cluster.kill_replicas(cluster.replicas, signal.SIGTERM)
        assert all(
            cluster.run_command("verify", "--replica", replica)[0] == 0
            for replica in cluster.replicas
        )

        control_paths = (
            []
            if IS_CONTROL
            else [f"{cluster.directory}/read_error-{replica}" for replica in cluster.replicas]
        )
        control_paths = control_paths[: int(os.environ.get("FAULTY_COUNT", 9))]
        for path in control_paths:
            with open(path, "w") as file:
                file.write(os.environ.get("FILE_PATTERN", "/data/"))
        cluster.start_replicas()
        time.sleep(2)
        if os.environ.get("STOPS_DURING_ERRORS") == "1":
            time.sleep(3)
            cluster.kill_replicas(cluster.replicas, signal.SIGTERM)
        for path in control_paths:
            os.remove(path)
        time.sleep(2)
        cluster.kill_replicas(list(cluster.processes), signal.SIGTERM)

        cluster.start_replicas()
        if not wait_until(
            lambda: cluster.run_command("tail", "--timeout-ms", 3000) == (0, records), 25
        ):
            log_message(open(cluster.get_log_path(0)).read()[-1800:])
            cluster.print_diagnostics()
            cluster.kill_replicas(cluster.replicas)
            log_message(cluster.run_command("inspect", "--replica", 0)[1])
            log_message(cluster.run_command("verify", "--replica", 0)[1][-500:])
            directories = [
                f"--data-directory={cluster.get_data_directory(replica)}"
                for replica in cluster.replicas
            ]
            log_message(
                "force-new-cluster:",
                cluster.run_command(
                    "force-new-cluster",
                    *directories,
                    "--timeout-ms",
                    500,
                    f"{cluster.directory}/forced",
                ),
            )
            raise ProductFault(
                "25 s after a restart without faults, `tail` does not return the 1,000 acknowledged records"
            )


run_test(test_read_errors)
