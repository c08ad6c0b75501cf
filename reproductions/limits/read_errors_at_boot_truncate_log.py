"""Read errors during a start must not silently remove acknowledged records from an intact log.

Steps:
1. Start REPLICA_COUNT (3) replicas with default settings. One client appends 2,000 records, one at a time.
2. Kill all replicas after the last reply, as a power failure would.
3. Start them while reads of the `wal-` files fail with EIO for 2 s. The fault changes no stored byte.
4. Start again each replica that has exited, and read the log.

Expected: the log has every acknowledged record.
CONTROL=1 leaves the read errors out; FAULTY_COUNT limits them to that many replicas. Requires root.
"""

import os
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test

import vsrlog


def test_read_errors():
    with Cluster(
        "vsrlog", int(os.environ.get("REPLICA_COUNT", 3)), 27520, disk_mib=2048
    ) as cluster:
        cluster.enable_io_faults()
        cluster.start_replicas()
        cluster.wait_until_ready()
        records = [f"record-{index}" for index in range(2000)]
        client = vsrlog.LogClient.connect(cluster.config_path)
        for record in records:
            client.append(record.encode())
        cluster.kill_replicas(cluster.replicas)

        control_paths = (
            []
            if IS_CONTROL
            else [f"{cluster.directory}/read_error-{replica}" for replica in cluster.replicas]
        )
        control_paths = control_paths[: int(os.environ.get("FAULTY_COUNT", 9))]
        for path in control_paths:
            with open(path, "w") as file:
                file.write("/wal-")
        cluster.start_replicas()
        time.sleep(2)
        for path in control_paths:
            os.remove(path)
        cluster.start_replicas(
            [
                replica
                for replica, process in cluster.processes.items()
                if process.poll() is not None
            ]
        )
        cluster.wait_until_ready(40, ProductFault)
        exit_code, output = cluster.run_command("tail")
        if output.split() != records:
            log_message(open(cluster.get_log_path(0)).read()[-1500:])
            missing_count = len(set(records) - set(output.split()))
            raise ProductFault(
                f"`tail` exits with {exit_code}, and lacks {missing_count} of {len(records)} acknowledged records"
            )


run_test(test_read_errors)
