"""Another program writes 1 GiB to the replica's file system, whose device accepts up to 100 MiB/s. The replica then restarts.

CONTROL=1 omits that write.
"""

import os
import signal
import subprocess
import time

from write_fault_cluster import IS_CONTROL, Cluster, ProductFault, join_path, run_test


def run_shell(command):
    subprocess.run(command, shell=True, check=True, cwd=join_path())


def check_start():
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "slow_file.cc")
    run_shell(
        f"g++ -O2 -Wall -Werror {source_path} -o slow_file $(pkg-config --cflags --libs fuse3) && mkdir pool slow disk"
        " && mount -t tmpfs tmpfs pool && truncate -s 4G pool/image && mkfs.ext4 -q -N 4096 -J size=16 pool/image"
        " && ./slow_file $PWD/pool/image slow && mount -o loop slow/image disk"
    )
    os.environ["EXTRA_TOML"] = "segment_size_mib = 2"
    cluster = Cluster()
    cluster.directory = cluster.environment["VSRLOG_CONFIG"] = join_path("disk", "cluster")
    cluster.config_path = join_path("disk", "cluster", "cluster.toml")
    try:
        cluster.create_files(1).start_replicas([0]).wait_until_ready()
        cluster.run_command("append", "first")
        cluster.take_log_checkpoint()
        if not IS_CONTROL:
            run_shell("dd if=/dev/zero of=disk/other bs=1M count=1024 status=none")
        cluster.stop_replicas([0], signal.SIGKILL)
        start_time = time.monotonic()
        cluster.start_replicas([0]).run_command("status", "--wait-s", 100)
        duration_s = time.monotonic() - start_time
    finally:
        cluster.stop_replicas(cluster.replicas)
        run_shell("rm -f disk/other; umount disk; sleep 1; umount -l slow")
    if duration_s > 8:
        raise ProductFault(f"it took {duration_s:.1f} s")
    return f"it took {duration_s:.1f} s"


run_test(check_start, "a restart within 8 s")
