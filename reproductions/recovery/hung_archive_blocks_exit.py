"""A hung directory archive must stop no commit, shutdown or start.

It needs /dev/fuse, and uses its own mount namespace.

1. A plain log frees part of its history. A FUSE file system that never answers is then mounted on the archive
   (with CONTROL=1, on another directory).
2. Readers ask for freed records. Meanwhile appends, reads of local records, a trim, a rolling restart and the
   replacement of a disk must work, and each replica must exit within 15 s of SIGTERM.
3. The archive returns, and `tail` must give every record.
"""

import os
import shutil
import subprocess
import sys
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_records,
    enter_namespace,
    get_base_port,
    join_path,
    processes,
    run_test,
    wait_until,
)


def test():
    enter_namespace("-m")
    archive, faults = join_path("archive"), []
    os.mkdir(archive)
    toml = "[protocol]\nsuspicion_timeout_ms = 200\n[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nsegment_size_mib = 2"
    cluster = (
        Cluster("cluster")
        .create(3, get_base_port(27140), "--archive", archive, "--local-budget-mib", 8, toml=toml)
        .start_replicas(range(3))
    )
    records = create_records("first", 40_000)
    cluster.append_records(records)
    time.sleep(4)
    mount_path = join_path("unused") if IS_CONTROL else archive
    os.makedirs(mount_path, exist_ok=True)
    server = subprocess.Popen(
        [
            sys.executable,
            os.path.join(os.path.dirname(__file__), "hung_file_system.py"),
            mount_path,
        ],
        stdout=subprocess.PIPE,
    )
    processes.insert(0, server)
    if not server.stdout.readline():
        raise SetupError("FUSE is not available")

    def check_command(*arguments, **options):
        if cluster.run_command(
            *arguments, check=False, echo=arguments[0] != "tail", **options
        ).returncode:
            faults.append(arguments)

    def check_service():
        records.extend(create_records("later", 8_000))
        check_command("append", stdin="\n".join(records[-8_000:]) + "\n")
        check_command("tail", "-n", 7_000)

    for _ in range(30):
        command = [
            os.path.join(BINARY_DIRECTORY, "vsrlog"),
            "tail",
            "--timeout-ms",
            "40000",
            "--config",
            cluster.directory,
        ]
        processes.append(
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )
    time.sleep(3)
    check_service()
    check_command("trim", "--before-op", 1)
    for replica in range(3):
        process = cluster.replicas[replica]
        process.terminate()
        if not wait_until(lambda: process.poll() is not None, 15):
            states = [
                open(f"/proc/{process.pid}/task/{thread_id}/stat").read().split()[1:3]
                for thread_id in os.listdir(f"/proc/{process.pid}/task")
            ]
            faults.append(f"replica {replica} has not exited 15 s after SIGTERM: {states[:3]}")
        if replica == 2:
            shutil.rmtree(cluster.get_data_directory(replica))
        cluster.start_replica(replica)
        check_command("status", "--wait-s", 20)
        if cluster.replicas[replica].poll() is not None:
            raise ProductFault(f"{faults}: {open(cluster.get_log_path(replica)).read()[-500:]}")
        check_service()
    server.kill()
    subprocess.run(["umount", "-l", "-c", mount_path], check=True)
    if cluster.read_records()[0] != records:
        faults.append("the records differ")
    if faults:
        raise ProductFault(faults)


run_test(test)
