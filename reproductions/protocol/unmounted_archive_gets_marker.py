"""The archive is mounted for `init`, but not at the replicas' first start. Renames emulate the mount.

Every acknowledged record must be readable after the mount returns. CONTROL=1 keeps the archive mounted.
"""

import contextlib
import os
import time

from support import IS_CONTROL, Cluster, ProductFault, join_path, run_test, wait_until

RECORD_COUNT = 90_000


def measure_size(directory):
    sizes = []
    for root, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes.append(os.path.getsize(os.path.join(root, name)))
    return sum(sizes)


def check_records():
    mount_point, volume = join_path("archive"), join_path("volume")
    os.mkdir(mount_point)
    toml = "[storage]\ncheckpoint_interval_mib = 8\nlog_retention_mib = 8\nsegment_size_mib = 8"
    cluster = Cluster().create_files(
        3, "--archive", mount_point, "--local-budget-mib", 32, toml=toml
    )
    if not IS_CONTROL:
        os.rename(mount_point, volume)
        os.mkdir(mount_point)
    cluster.start_replicas(range(3)).wait_until_ready()
    records = "".join(f"{index}-{os.urandom(500).hex()}\n" for index in range(RECORD_COUNT))
    cluster.run_command("append", stdin=records)
    history_directories = [
        os.path.join(cluster.get_data_directory(it), "history") for it in range(3)
    ]
    time.sleep(5)
    wait_until(lambda: max(map(measure_size, history_directories)) < 40 << 20, 30)
    cluster.print_status()
    if not IS_CONTROL:
        os.rename(mount_point, join_path("below-mount-point"))
        os.rename(volume, mount_point)
    result = cluster.run_command("tail", "--timeout-ms", 10_000, check=False)
    read_count = len(result.stdout.splitlines())
    print(f"read {read_count} records; {result.stderr.strip()}")
    if read_count != RECORD_COUNT:
        raise ProductFault(f"tail returns {read_count} of {RECORD_COUNT} acknowledged records")


run_test(check_records)
