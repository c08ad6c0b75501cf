"""The upgrade of a ledger must keep the log of 0.1.0 until `import-log` has read it.

It needs OLD_BIN_DIR, and uses its own
mount namespace. All sizes are a sixteenth of the defaults; DEFAULTS=1 runs one replica with the defaults.

1. Ledger replicas of 0.1.0 on file systems of 128 MiB (2 GiB with DEFAULTS=1; four times as much with
   CONTROL=1) take a load up to their second checkpoint. The log is retained from op 1, and space is free.
2. They start with the new binary, without any load, and the operator runs `import-log` at once.

Expected: `export` prints a timestamp for every transfer.
"""

import os
import shutil
import signal
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    enter_namespace,
    get_base_port,
    join_path,
    list_statuses,
    move_to_tmpfs,
    processes,
    run_test,
    wait_until,
)

USES_DEFAULTS = os.environ.get("DEFAULTS") == "1"
SCENARIO = """duration_s = 170
[load]
accounts = 10_000
transfers_per_s = {}
batch_sizes = [[8000, 8000, 1]]
clients = 2
zipf_exponent = 0.0
"""


def test():
    enter_namespace("-m")
    replicas = range(1 if USES_DEFAULTS else 3)
    toml = (
        ""
        if USES_DEFAULTS
        else "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 16\nlog_retention_mib = 32"
    )
    cluster = Cluster(
        "cluster", os.path.realpath(os.path.join(os.environ["OLD_BIN_DIR"], "fernhollow"))
    )
    cluster.create(len(replicas), get_base_port(27040), toml=toml)
    for replica in replicas:
        move_to_tmpfs(
            cluster.get_data_directory(replica),
            (2048 if USES_DEFAULTS else 128) * (4 if IS_CONTROL else 1),
        )
    cluster.start_replicas(replicas)
    with open(join_path("load.toml"), "w") as file:
        file.write(SCENARIO.format(500_000 if USES_DEFAULTS else 100_000))
    load = subprocess.Popen(
        [cluster.program, "bench", join_path("load.toml"), "--config", cluster.config_path],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    processes.append(load)
    wait_until(
        lambda: min(it["checkpoint_count"] for it in list_statuses(cluster)) >= 2,
        160,
        "no second checkpoint",
    )
    load.kill()
    time.sleep(2)

    def list_trimmed_ops():
        return [it["trimmed_op"] for it in list_statuses(cluster)]

    if list_trimmed_ops() != [0] * len(replicas):
        raise SetupError(f"0.1.0 has trimmed its log up to ops {list_trimmed_ops()}")
    cluster.stop_replicas(None, signal.SIGTERM)
    print(
        f"free space before the upgrade: {shutil.disk_usage(cluster.get_data_directory(0)).free >> 20} MiB"
    )

    cluster.program = "fernhollow"
    cluster.start_replicas(replicas)
    print("trimmed ops after the first start:", list_trimmed_ops())
    cluster.run_command("import-log", echo=True)
    command = [
        os.path.join(BINARY_DIRECTORY, "fernhollow"),
        "export",
        "--allow-incomplete",
        "--config",
        cluster.directory,
    ]
    export = subprocess.Popen(command, stdout=subprocess.PIPE)
    processes.append(export)
    row_count = incomplete_count = 0
    for line in export.stdout:
        row_count += 1
        incomplete_count += b"null" in line
    if export.wait() or not row_count:
        raise SetupError("the export failed")
    if incomplete_count:
        raise ProductFault(
            f"{incomplete_count} of {row_count} transfers have no timestamp after import-log succeeded"
        )


run_test(test)
