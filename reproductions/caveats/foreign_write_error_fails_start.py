"""Another program's buffered write fails once on the replica's file system, while the replica is stopped. The device is then healthy.

The replica's next start fails, because syncfs reports that old error. CONTROL=1 omits the failed write.
The device is a loop device on a tmpfs that is briefly full, like a thin volume.
"""

import contextlib
import os
import signal
import subprocess

from write_fault_cluster import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    join_path,
    run_test,
    wait_until,
)


def run_shell(command):
    subprocess.run(command, shell=True, check=True, cwd=join_path())


def check_start():
    run_shell(
        "mkdir pool disk && mount -t tmpfs -o size=600m tmpfs pool && truncate -s 2G pool/image"
        " && mkfs.ext4 -q -N 8192 -J size=16 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/image"
        " && fallocate -l 200M pool/image && mount -o loop pool/image disk"
    )
    os.environ["EXTRA_TOML"] = "segment_size_mib = 2"
    cluster = Cluster()
    cluster.directory = cluster.environment["VSRLOG_CONFIG"] = join_path("disk", "cluster")
    cluster.config_path = join_path("disk", "cluster", "cluster.toml")
    cluster.create_files(1).start_replicas([0]).wait_until_ready()
    cluster.run_command("append", "first")
    cluster.take_log_checkpoint()
    cluster.run_command("append", "second")
    cluster.stop_replicas([0], signal.SIGTERM)
    # A start calls syncfs only for a directory with more than 4,096 files.
    run_shell("cd disk/cluster/*/history && seq -f 'padding-%g' 4096 | xargs touch && sync -f .")
    if not IS_CONTROL:
        with open(join_path("disk", "other"), "wb") as file:
            file.write(bytes(700 << 20))
            with contextlib.suppress(OSError):
                os.fdatasync(file.fileno())
                raise SetupError("the write did not fail")
        run_shell("mount -o remount,size=3g pool")
    errors = []
    for _ in range(3):
        cluster.start_replica(0)
        wait_until(
            lambda: not cluster.is_running(0) or cluster.get_status().get("is_serving"),
            40,
            "no result",
        )
        if cluster.is_running(0):
            break
        errors.append(cluster.read_log(0).splitlines()[-1])
    if errors:
        raise ProductFault(f"{len(errors)} of the starts failed: {errors[0]}")
    return "it started"


run_test(check_start, "a replica that starts")
