"""Deleted history must leave a directory archive and a backup directory, also after a killed upload.


1. Three replicas with a directory archive get records that contain `SECRET`.
2. The primary is killed while it uploads a segment, and restarted. A `backup create` is killed while it
   copies a segment, and repeated. CONTROL=1 leaves out both kills.
3. `trim` removes all those records, `backup create` runs again, and `backup prune --keep 1`.

Expected: no file in the archive or in the backup directory contains `SECRET`.
"""

import os
import re
import shutil
import signal
import subprocess
import threading
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    join_path,
    list_files,
    processes,
    run_program,
    run_test,
    wait_until,
    work_directory,
)


def kill_during_write(process, directory, is_active):
    """Kills `process` at a time when `directory` has a partial file with a record. Returns whether it did."""

    def is_partial(path):
        return not re.fullmatch(r"[0-9a-f-]+", os.path.basename(path))

    while is_active():
        if any(map(is_partial, list_files(directory))):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            if any(is_partial(it) for it in list_secret_files(directory)):
                process.kill()
                process.wait()
                return True
            process.send_signal(signal.SIGCONT)
    return False


def list_secret_files(directory):
    return subprocess.run(
        ["grep", "-rla", "SECRET", directory], capture_output=True, text=True
    ).stdout.split()


def test():
    archive, backups = join_path("archive"), join_path("backups")
    os.mkdir(archive)
    toml = "[protocol]\nscrub_interval_ms = 1000\n[storage]\ncheckpoint_interval_mib = 16\nlog_retention_mib = 16\nsegment_size_mib = 8"
    cluster = Cluster("cluster").create(
        3, get_base_port(25040), "--archive", archive, "--local-budget-mib", 16, toml=toml
    )
    cluster.start_replicas(range(3))
    for _ in range(8):
        primary = cluster.find_primary()
        writer = threading.Thread(
            target=cluster.append_records, args=[create_records("SECRET", 35_000)]
        )
        writer.start()
        deadline = time.monotonic() + 5
        is_killed = not IS_CONTROL and kill_during_write(
            cluster.replicas[primary], archive, lambda: time.monotonic() < deadline
        )
        writer.join()
        if is_killed:
            cluster.start_replicas([primary])
        if is_killed or IS_CONTROL:
            break
    time.sleep(3)
    for _ in range(0 if IS_CONTROL else 8):
        shutil.rmtree(backups, ignore_errors=True)
        command = [
            os.path.join(BINARY_DIRECTORY, "vsrlog"),
            "backup",
            "create",
            backups,
            "--replica",
            "1",
            "--config",
            cluster.directory,
        ]
        processes.append(process := subprocess.Popen(command, stdout=subprocess.DEVNULL))
        if kill_during_write(
            process, os.path.join(backups, "history"), lambda: process.poll() is None
        ):
            break
    cluster.run_command("backup", "create", backups, "--replica", 1)
    # The first trim ends the last segment with such a record, and the second one deletes it.
    for _ in range(2):
        first_op = int(cluster.append_records(create_records("public", 2000)).split(".")[0]) + 1
        cluster.run_command("trim", "--before-op", first_op, echo=True)
        time.sleep(3)
    cluster.run_command("backup", "create", backups, "--replica", 1, echo=True)
    run_program("vsrlog", "backup", "prune", backups, "--keep", 1, echo=True)
    wait_until(lambda: not list_secret_files(archive), 20)
    remaining = list_secret_files(archive) + list_secret_files(backups)
    for path in remaining:
        print(os.path.relpath(path, work_directory), os.path.getsize(path), "bytes")
    if remaining:
        raise ProductFault(f"{len(remaining)} files still hold trimmed records")


run_test(test)
