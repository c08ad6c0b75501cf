"""One replica with a hung disk must not make the embedded stores of the others grow without a bound.

Three replicas have 18 MB of state. Replicas 0 and 1 have a file system of DISK_MIB each. The writes of replica 2 hang, and a
client overwrites the state in a loop, so its size is constant. With CONTROL=1, replica 2 is killed instead.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

DISK_MIB, ROUND_COUNT = int(os.environ.get("DISK_MIB", 700)), 30
SETTINGS = """[protocol]
suspicion_timeout_ms = 1000
[storage]
segment_size_mib = 8
memory_limit_mib = 2048
checkpoint_rate_mib_s = 256"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def overwrite_state(cluster):
    """Writes the state twice, which ends about two checkpoint intervals."""
    requests = [{"Put": {"owner": 0, "first": 0, "count": 600, "step": 1, "size": 30_000}}] * 2
    return cluster.run_command("submit", "--timeout-ms", 30_000, *map(json.dumps, requests))


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "examples/store_service", 7400)
    cluster.create_files(3, SETTINGS)
    mount_paths, gate_path = (
        [directory / f"disk-{replica_id}" for replica_id in range(2)],
        directory / "gate",
    )
    run_shell(
        f"cc -shared -fPIC -o {directory}/hung_disk.so {Path(__file__).absolute().with_name('hung_disk.c')}"
    )
    try:
        for replica_id, path in enumerate(mount_paths):
            data_directory = cluster.directory / f"replica-{replica_id}"
            run_shell(
                f"mkdir {path} && truncate -s {DISK_MIB}M {path}.image && mkfs.ext4 -q -m 0 {path}.image && mount -o loop {path}.image {path}"
            )
            run_shell(f"mv {data_directory} {path}/data && ln -s {path}/data {data_directory}")
        cluster.start_replicas(0, 1)
        cluster.environment = {
            "LD_PRELOAD": f"{directory}/hung_disk.so",
            "WRITE_GATE": str(gate_path),
            "READ_GATE": f"{directory}/unused",
        }
        cluster.start_replicas(2)
        cluster.environment = {}
        cluster.wait_until_ready()
        for _ in range(3):
            overwrite_state(cluster)
        time.sleep(3)
        cluster.wait_until_ready()
        if IS_CONTROL:
            cluster.kill_replicas(2)
        else:
            gate_path.touch()
        # The peers keep the checkpoint of a silent replica for 60 s.
        time.sleep(int(os.environ.get("DELAY_S", 65)))
        sizes_mib = []

        def list_stopped_ids():
            return [
                replica_id
                for replica_id, process in cluster.replicas.items()
                if process.poll() is not None
            ]

        while len(sizes_mib) < ROUND_COUNT and not list_stopped_ids():
            result = overwrite_state(cluster)
            sizes_mib.append(
                [(path / "data/store/state.redb").stat().st_blocks >> 11 for path in mount_paths]
            )
            if result.returncode:
                break
        print("MiB of state.redb after each round:", sizes_mib)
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
