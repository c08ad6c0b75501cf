"""`tail --follow` and `export --follow` must fail after a rollback of all disks, not report an idle log.

1. All disks are copied. 300 ops with an item each are written, and a follower prints them.
2. All disks are rolled back, and 10 items are written.

Expected: within 40 s, the follower fails or prints the new items. KIND=export uses the ledger.
CONTROL=1 writes 3 ops instead of 300, so that the log reaches the follower's op again.
"""

import os
import subprocess

from log_cluster import (
    FERNHOLLOW,
    IS_CONTROL,
    VSRLOG,
    Cluster,
    SetupError,
    copy_disks,
    roll_back_disks,
    run_reproduction,
    wait_until,
)

import vsrlog
from vsrlog.ledger import LedgerClient, Transfer, generate_transfer_id

IS_EXPORT = os.environ.get("KIND") == "export"


def write_items(cluster, count):
    with (LedgerClient if IS_EXPORT else vsrlog.LogClient).connect(cluster.config_path) as client:
        for _ in range(count):
            client.create_transfers(
                [Transfer(generate_transfer_id(), 1, 2, 1, 1)]
            ) if IS_EXPORT else client.append(b"item")


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW if IS_EXPORT else VSRLOG)
    cluster.start_replicas()
    copy_disks(cluster)
    lost_count, output_path = 3 if IS_CONTROL else 300, cluster.directory.parent / "output"
    write_items(cluster, lost_count)
    command = [cluster.binary, "export" if IS_EXPORT else "tail", "--follow"]
    follower = subprocess.Popen(
        command,
        env=cluster.get_environment(),
        stdout=output_path.open("w"),
        stderr=subprocess.PIPE,
        text=True,
    )

    def count_lines():
        return len(output_path.read_text().splitlines())

    if not wait_until(lambda: count_lines() == lost_count, 20):
        raise SetupError("the follower has not printed the items")
    roll_back_disks(cluster)
    write_items(cluster, 10)
    has_reacted = wait_until(lambda: follower.poll() is not None or count_lines() > lost_count, 40)
    exit_code = follower.poll()
    follower.kill()
    return (
        has_reacted,
        f"exit code {exit_code}, {count_lines() - lost_count} of 10 new items, stderr {follower.stderr.read()!r}",
    )


run_reproduction(check_behavior)
