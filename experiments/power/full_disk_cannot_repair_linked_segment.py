"""Another program fills the disk of replica 2, and one bit of its history is damaged.

Expected: the peers repair it, and a backup of that replica is complete. CONTROL=1 uses records that are not linked.
"""

import glob
import os
import shutil
import subprocess
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    cleanup_actions,
    enter_namespace,
    flip_bit,
    get_base_port,
    join_path,
    run_test,
    wait_until,
)

enter_namespace("-m")
RECORD_SIZE = 15_000 if IS_CONTROL else 200_000
SETTINGS = "[storage]\nsegment_size_mib = 8\ncheckpoint_interval_mib = 8\nlog_retention_mib = 4"


def test():
    from vsrlog import LogClient

    cluster = Cluster("cluster").create(3, get_base_port(29480), toml=SETTINGS)
    directory = cluster.get_data_directory(2)
    os.rename(directory, join_path("initial"))
    os.mkdir(directory)
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory])
    cleanup_actions.append(lambda: subprocess.run(["umount", "-l", directory]))
    shutil.copytree(join_path("initial"), directory, dirs_exist_ok=True)
    cluster.start_replicas(range(3))
    records = [os.urandom(RECORD_SIZE // 2).hex() for _ in range((60 << 20) // RECORD_SIZE)]
    with LogClient.connect(cluster.config_path) as client:
        for record in records:
            client.append(record.encode())
            time.sleep(RECORD_SIZE / 20e6)
    # The replica frees its spare files after each step.
    for _ in range(3):
        time.sleep(2)
        subprocess.run(f"cat /dev/zero >> {directory}/filler", shell=True, capture_output=True)
    (path,) = glob.glob(f"{directory}/history/*/000000000001" + ("" if IS_CONTROL else ".log-0"))
    flip_bit(path, 7_000_000)
    if cluster.read_records("--replica", 2)[0] != records:
        raise ProductFault("replica 2 returns other records")
    time.sleep(2)
    wait_until(lambda: "await repair" not in cluster.run_command("status").text, 30)
    print(cluster.run_command("status").text)
    result = cluster.run_command("backup", "create", join_path("b"), "--replica", 2, check=False)
    if result.returncode != 0:
        raise ProductFault(f"the damage is not repaired: {result.text}")


run_test(test)
