"""The replacement of one disk must not make the embedded stores of the other replicas grow without a bound.

Three replicas have 90 MB of state. Replicas 0 and 1 have a file system of DISK_MIB each. A client overwrites the state in a
loop, so its size is constant. Replica 2 receives at most 1 MB/s, in place of a larger state, and starts with an empty
directory. With CONTROL=1 it keeps its directory.
"""

import json
import os
import shutil
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

DISK_MIB, DURATION_S = int(os.environ.get("DISK_MIB", 900)), 100
SETTINGS = """[protocol]
suspicion_timeout_ms = 1000
[storage]
segment_size_mib = 1
log_retention_mib = 0
memory_limit_mib = 2048
checkpoint_rate_mib_s = 256"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def create_put(index):
    return json.dumps(
        {"Put": {"owner": 0, "first": index % 10, "count": 300, "step": 10, "size": 30_000}}
    )


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "examples/store_service", 7400)
    cluster.create_files(3, SETTINGS)
    mount_paths = [directory / f"disk-{replica_id}" for replica_id in range(2)]
    try:
        for replica_id, path in enumerate(mount_paths):
            data_directory = cluster.directory / f"replica-{replica_id}"
            run_shell(
                f"mkdir {path} && truncate -s {DISK_MIB}M {path}.image && mkfs.ext4 -q -m 0 {path}.image && mount -o loop {path}.image {path}"
            )
            run_shell(f"mv {data_directory} {path}/data && ln -s {path}/data {data_directory}")
        cluster.start_replicas(0, 1, 2)
        cluster.wait_until_ready()
        # These requests end the first files of the log, so that an empty replica needs a state transfer.
        for _ in range(4):
            cluster.run_checked(
                "submit", *[json.dumps({"Save": {"id": 0, "body": "x" * 100_000}})] * 10
            )
        cluster.run_checked("submit", "--timeout-ms", 60_000, *map(create_put, range(20)))
        cluster.wait_until_ready()
        cluster.stop_replicas(2)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "replica-2")
        rules = "table ip link { chain input { type filter hook input priority 0; udp dport 7402 limit rate over 1 mbytes/second drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        cluster.start_replicas(2)
        sizes_mib, end_time = [], time.monotonic() + DURATION_S

        def list_stopped_ids():
            return [
                replica_id
                for replica_id, process in cluster.replicas.items()
                if process.poll() is not None
            ]

        while time.monotonic() < end_time and not list_stopped_ids():
            result = cluster.run_command(
                "submit", "--timeout-ms", 20_000, *map(create_put, range(10))
            )
            sizes_mib.append(
                [(path / "data/store/state.redb").stat().st_blocks >> 11 for path in mount_paths]
            )
        print("MiB of state.redb after each overwrite of the state:", sizes_mib)
        print(cluster.run_command("status").stdout)
        if stopped_ids := list_stopped_ids():
            raise ProductFault(
                f"replicas {stopped_ids} have stopped: {cluster.read_log(stopped_ids[0]).splitlines()[-1]}"
            )
        if result.returncode:
            raise ProductFault(f"the last request failed: {result.stderr.strip()}")
    finally:
        for path in mount_paths:
            subprocess.run(["umount", "-l", path])


run_script(run_scenario)
