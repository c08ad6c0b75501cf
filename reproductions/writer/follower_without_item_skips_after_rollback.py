"""An open follower that has printed no item yet must not skip items after a rollback of all disks.

1. All disks are copied, and 50 ops with an item each are written.
2. `tail --follow --last 0` starts at the end of the log. KIND=export uses `export --follow --from-time NOW`.
3. All disks are rolled back, and 100 items are written in one op each.

Expected: the follower fails, or prints all 100 items.
CONTROL=1 writes one item between the steps 2 and 3, which the follower prints.
"""

import os
import subprocess
import time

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
NEW_ITEM_COUNT = 100


def write_items(cluster, item_count):
    with (LedgerClient if IS_EXPORT else vsrlog.LogClient).connect(cluster.config_path) as client:
        for _ in range(item_count):
            if IS_EXPORT:
                client.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)])
            else:
                client.append(b"item")
            time.sleep(0.02)


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW if IS_EXPORT else VSRLOG)
    cluster.start_replicas()
    copy_disks(cluster)
    write_items(cluster, 50)
    arguments = ["export", "--from-time", time.time_ns()] if IS_EXPORT else ["tail", "--last", 0]
    output_path = cluster.directory.parent / "output"
    follower = subprocess.Popen(
        [cluster.binary, *map(str, arguments), "--follow"],
        env=cluster.get_environment(),
        stdout=output_path.open("w"),
        stderr=subprocess.PIPE,
        text=True,
    )

    def count_lines():
        return len(output_path.read_text().splitlines())

    time.sleep(3)
    earlier_count = int(IS_CONTROL)
    write_items(cluster, earlier_count)
    if not wait_until(lambda: count_lines() == earlier_count, 20) or follower.poll() is not None:
        raise SetupError(f"the follower has {count_lines()} lines, expected {earlier_count}")
    roll_back_disks(cluster)
    time.sleep(3)
    write_items(cluster, NEW_ITEM_COUNT)
    is_correct = wait_until(
        lambda: follower.poll() is not None or count_lines() == earlier_count + NEW_ITEM_COUNT, 15
    )
    exit_code = follower.poll()
    follower.kill()
    return is_correct, (
        f"exit code {exit_code}, {count_lines() - earlier_count} of {NEW_ITEM_COUNT} new items, "
        f"stderr {follower.stderr.read()!r}"
    )


run_reproduction(check_behavior)
