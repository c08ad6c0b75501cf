"""`trim` must free disks that became full while many clients were appending.

Steps, with default settings and REPLICA_COUNT (3) replicas, each on 4 GiB of ext4 that writes at
WRITE_BYTES_PER_US (50) MB/s:
1. CLIENT_COUNT (150; 4 with CONTROL=1) clients each append records of 1 MB, one at a time.
2. After 100 records, another program takes the free space of every disk, once.
3. When no append has succeeded for 10 s, close the clients.
4. Run `retention`, which only reads, and `trim` for all acknowledged records.
Expected: both succeed, and within 40 s the cluster accepts an append.
"""

import os
import threading
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

import vsrlog


def check_trim():
    os.environ.setdefault("WRITE_BYTES_PER_US", "50")
    client_count = 4 if IS_CONTROL else int(os.environ.get("CLIENT_COUNT", 150))
    with Cluster(
        "vsrlog",
        int(os.environ.get("REPLICA_COUNT", 3)),
        24290,
        "ext4",
        int(os.environ.get("DISK_MIB", 4096)),
    ) as cluster:
        cluster.enable_io_faults()
        cluster.start_replicas()
        cluster.wait_until_ready()
        clients = [
            vsrlog.LogClient.connect(cluster.config_path, timeout=10) for _ in range(client_count)
        ]
        for client in clients:
            client.append(b"registration")
        acknowledgements, is_done = [(0, time.monotonic())], threading.Event()

        def append_records(client):
            while not is_done.is_set() and len(acknowledgements) < 1000:
                try:
                    acknowledgements.append((client.append(bytes(1_000_000)).op, time.monotonic()))
                except vsrlog.Error:
                    break
            client.close()

        threads = [
            threading.Thread(target=append_records, args=[client], daemon=True)
            for client in clients
        ]
        for thread in threads:
            thread.start()
        assert wait_until(lambda: len(acknowledgements) > 100, 60, 0.01)
        for replica in cluster.replicas:
            cluster.fill_disk(replica)
        assert wait_until(lambda: time.monotonic() - acknowledgements[-1][1] > 10, 90), (
            "the disks did not fill"
        )
        is_done.set()
        for thread in threads:
            thread.join()
        log_message(len(acknowledgements) - 1, "records are acknowledged")
        failures = []
        for command in (
            ["retention"],
            ["trim", "--before-op", max(acknowledgements)[0] + 1],
            ["append", "record"],
        ):
            exit_code, output = cluster.run_command(
                *command, "--timeout-ms", 40000 if command[0] == "append" else 20000
            )
            log_message(command[0], "exited with", exit_code, output.replace("\n", " | "))
            failures += [command[0]] * bool(exit_code)
        if failures:
            if os.environ.get("RESTART") == "1":
                cluster.print_diagnostics()
                cluster.kill_replicas(cluster.replicas)
                cluster.start_replicas()
                log_message(
                    "after a restart:",
                    cluster.run_command(
                        "trim", "--before-op", max(acknowledgements)[0], "--timeout-ms", 30000
                    ),
                )
            raise ProductFault(f"these commands failed: {failures}")


run_test(check_trim)
