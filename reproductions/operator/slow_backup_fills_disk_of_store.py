"""A backup of a running replica must not make its embedded store grow without a bound, and stop the replica.

One replica has 90 MB of state on a file system of DISK_MIB. A client overwrites that state in a loop, so its size is constant.
Meanwhile `backup create` writes to a local S3 server with a latency of 200 ms, in place of a larger state. CONTROL=1 omits the backup.
"""

import json
import os
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, wait_until
from s3_server import S3Server

DISK_MIB, DURATION_S = int(os.environ.get("DISK_MIB", 1000)), 80
SETTINGS = "[storage]\nsegment_size_mib = 8\nmemory_limit_mib = 2048\ncheckpoint_rate_mib_s = 256"


def create_put(index):
    return json.dumps(
        {"Put": {"owner": 0, "first": index % 10, "count": 300, "step": 10, "size": 30_000}}
    )


def run_scenario(directory):
    image_path, mount_path = directory / "image", directory / "disk"
    mount_path.mkdir()
    subprocess.run(
        f"truncate -s {DISK_MIB}M {image_path} && mkfs.ext4 -q -m 0 {image_path} && mount -o loop {image_path} {mount_path}",
        shell=True,
        check=True,
    )
    try:
        cluster = Cluster(directory / "cluster", "examples/store_service", 7400)
        cluster.create_files(1, SETTINGS)
        subprocess.run(["mv", cluster.directory / "replica-0", mount_path], check=True)
        (cluster.directory / "replica-0").symlink_to(mount_path / "replica-0")
        cluster.start_replicas(0)
        cluster.wait_until_ready()
        cluster.run_checked("submit", *map(create_put, range(20)))
        store_path = mount_path / "replica-0/store/state.redb"
        sizes_mib, end_time = [store_path.stat().st_blocks >> 11], time.monotonic() + DURATION_S
        if not IS_CONTROL:
            server = S3Server(7480)
            server.intercept_call = lambda method, key, execute_call: (
                time.sleep(0.2 * key.startswith("backups/chunks")) or execute_call()
            )
            backup = cluster.spawn_command(
                "backup", "create", server.get_url("backups"), "--replica", 0, stdout=None
            )
            wait_until(lambda: len(server.objects) > 80, 30)
        while time.monotonic() < end_time and cluster.replicas[0].poll() is None:
            cluster.run_command("submit", *map(create_put, range(10)))
            sizes_mib.append(store_path.stat().st_blocks >> 11)
        print("MiB of state.redb after each overwrite of the state:", sizes_mib)
        if cluster.replicas[0].poll() is not None:
            error = cluster.read_log(0).splitlines()[-1]
            backup.kill()
            cluster.start_replicas(0)
            cluster.run_command("status", "--wait-s", 20)
            results = [cluster.run_command("submit", create_put(index)) for index in range(3)]
            print(
                "after a restart without the backup:",
                [result.stderr for result in results],
                store_path.stat().st_blocks >> 11,
                "MiB",
            )
            print(cluster.run_command("status").stdout, cluster.read_log(0).splitlines()[-1])
            raise ProductFault(f"the replica has stopped: {error}")
    finally:
        subprocess.run(["umount", "-l", mount_path], check=True)


run_script(run_scenario)
