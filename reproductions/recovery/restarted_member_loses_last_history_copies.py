"""A running member with the last copies of the history must stay, also just after its restart.

It needs the `vsrlog` wheel and numpy. The
rates of transfers and restores are low, so that the copy of a small history outlasts a restart.

1. A ledger moves from replica 0 to replica 1. `member replace` is interrupted while it waits for the history.
2. Replica 0 restarts (left out with CONTROL=1).
3. Once `status` shows that it runs and has a link to the primary, the operator repeats the command, and then stops
   and erases replica 0, as it says.

Expected: `export` prints the first batch of transfers.
"""

import os
import shutil
import signal
import subprocess

import numpy as np
from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    get_base_port,
    list_statuses,
    processes,
    run_test,
    wait_until,
)

from vsrlog.ledger import ACCOUNT_DTYPE, TRANSFER_DTYPE, LedgerClient, assign_transfer_ids

LOW_RATES = "transfer_rate_mib_s = 16\nrestore_rate_mib_s = 16"


def create_random_batch(dtype, fields):
    batch = np.zeros(8000, dtype)
    batch["ledger"] = 1
    for field in fields:
        batch[field] = np.random.randint(1, 1 << 62, len(batch))
    return batch


def interrupt_replacement(cluster, address):
    """Runs `member replace` for replica 0, starts replica 1, and interrupts the command during the copy."""
    command = [os.path.join(BINARY_DIRECTORY, cluster.program), "member", "replace", "0", address]
    command += ["--timeout-ms", "2000", "--config", cluster.directory]
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    processes.append(process)
    for line in process.stdout:
        print(line, end="")
        if line.startswith("Replica 1 is a member"):
            cluster.start_replica(1)
        elif "its promotion waits for" in line:
            process.terminate()
            process.wait()
            return
    raise SetupError("`member replace` has ended without waiting for the history")


def test():
    port = get_base_port(27310)
    toml = "[protocol]\nsuspicion_timeout_ms = 500\n[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 32\nlog_retention_mib = 16\n"
    cluster = (
        Cluster("cluster", "fernhollow").create(1, port, toml=toml + LOW_RATES).start_replicas([0])
    )
    with LedgerClient.connect(cluster.config_path, timeout=60) as client:
        for _ in range(500):
            client.create_accounts(create_random_batch(ACCOUNT_DTYPE, ["id_low", "id_high"]))
        fields = [
            "amount",
            *[
                f"{side}_account_id_{half}"
                for side in ("debit", "credit")
                for half in ("low", "high")
            ],
        ]
        ops = []
        for _ in range(700):
            assign_transfer_ids(batch := create_random_batch(TRANSFER_DTYPE, fields))
            ops.append(client.create_transfers(batch).op)
    # From an older checkpoint, replica 1 may take longer to become ready than to copy the history.
    # A shutdown takes a checkpoint.
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_replicas([0])
    wait_until(
        lambda: any(
            status["checkpoint"]["head"]["op"] >= ops[-1] for status in list_statuses(cluster)
        ),
        60,
        f"no checkpoint contains op {ops[-1]}",
    )
    interrupt_replacement(cluster, f"127.0.0.1:{port + 1}")
    if not IS_CONTROL:
        cluster.stop_replicas([0], signal.SIGTERM)
        cluster.start_replica(0)

    def read_linked_status():
        return (text := cluster.run_command("status", check=False).stdout).count(
            " 1/1 "
        ) == 2 and text

    print(status := wait_until(read_linked_status, 30, "no link"))
    if "replica 1: has yet to copy" not in status:
        raise SetupError(
            "trigger missed: replica 1 has copied the history before the second `member replace`"
        )
    if (
        cluster.run_command(
            "member",
            "replace",
            0,
            f"127.0.0.1:{port + 1}",
            "--timeout-ms",
            100_000,
            # The low rates also pace the verification before the removal.
            timeout_s=600,
            check=False,
            echo=True,
        ).returncode
        == 0
    ):
        cluster.stop_replicas([0])
        shutil.rmtree(cluster.get_data_directory(0))
    export = cluster.run_command("export", "--to-op", ops[0], "--timeout-ms", 30_000, check=False)
    if len(export.stdout.splitlines()) != 8000:
        cluster.run_command("status", check=False, echo=True)
        raise ProductFault(
            f"export prints {len(export.stdout.splitlines())} of 8000 transfers: {export.stderr}"
        )


run_test(test)
