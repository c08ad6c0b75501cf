"""A file of a backup whose reads fail with EIO, as with a bad sector, must count as damaged.

It needs strace, which injects the error.

1. Two backups are taken, with a checkpoint in between, so the first one and the log reach every op too.
2. Reads of a segment that only the second checkpoint has fail with EIO. CONTROL=1 flips a bit in it instead.

Expected: `restore` uses the first checkpoint, and `backup create --repair` replaces the file.
"""

import os
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_records,
    flip_bit,
    get_base_port,
    join_path,
    list_files,
    run_test,
    work_directory,
)


def test():
    backups = join_path("backups")
    toml = "[storage]\ncheckpoint_interval_mib = 4\nsegment_size_mib = 4"
    cluster = Cluster("cluster").create(3, get_base_port(25090), toml=toml).start_replicas(range(3))
    for count in (100, 6000):
        cluster.append_records(create_records("record", count))
        time.sleep(2)
        cluster.run_command("backup", "create", backups, "--replica", 1)
    path, prefix = list_files(os.path.join(backups, "history"))[0], []
    if IS_CONTROL:
        flip_bit(path, 5000)
    else:
        prefix = [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-P",
            path,
            "-e",
            "inject=read,pread64:error=EIO",
        ]
    exit_codes = []
    for arguments in (
        ["restore", backups, join_path("restored")],
        ["backup", "create", backups, "--repair", "--replica", "1", "--config", cluster.directory],
    ):
        result = subprocess.run(
            [*prefix, os.path.join(BINARY_DIRECTORY, "vsrlog"), *arguments],
            capture_output=True,
            text=True,
            timeout=100,
        )
        print(
            f"$ vsrlog {' '.join(arguments)}\n{result.stdout}{result.stderr}".replace(
                work_directory + "/", ""
            )
        )
        if result.stderr.startswith("strace:"):
            raise SetupError(result.stderr)
        exit_codes.append(result.returncode)
    if any(exit_codes):
        raise ProductFault(f"restore and --repair exited with {exit_codes}")


run_test(test)
