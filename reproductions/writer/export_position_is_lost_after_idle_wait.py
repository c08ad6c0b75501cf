"""A consumer that has read no further than the restored op must continue without an error.

1. A Python export consumes the only transfer. A backup is taken. Three accounts are created, and no transfer.
2. The export waits for 2 s, until asyncio.wait_for cancels that, three times. Its `position` is stored.
3. The backup is restored, one transfer is made, and an export starts at the stored position.

Expected: it returns the new transfer. CONTROL=1 omits the waits. A subscription of the plain log keeps its position.
"""

import asyncio
import contextlib

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import AsyncLedgerClient, LedgerClient


async def consume_and_back_up(cluster, backup_directory):
    async with await AsyncLedgerClient.connect(cluster.config_path) as client:
        export = client.export_transfers(1)
        await anext(export)
        cluster.run_command("backup", "create", backup_directory, "--replica", 1)
        for account in range(10, 13):
            cluster.run_command("create-account", account)
        for _ in range(0 if IS_CONTROL else 3):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(export.next_batch(), 2)
        return export.position


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    for arguments in [
        "create-account 1",
        "create-account 2",
        "transfer --from=1 --to=2 --amount=1",
    ]:
        cluster.run_command(*arguments.split())
    backup_directory, restored = (
        cluster.directory.parent / "backups",
        Cluster(cluster.directory.parent / "restored", FERNHOLLOW),
    )
    position = asyncio.run(consume_and_back_up(cluster, backup_directory))
    cluster.stop_replicas()
    cluster.run_command("restore", backup_directory, restored.directory)
    restored.start_replicas()
    restored.run_command("transfer", "--from=1", "--to=2", "--amount=2")
    try:
        return next(
            LedgerClient.connect(restored.config_path).export_transfers(position)
        ).transfer.amount == 2, "the export continued"
    except vsrlog.LostHistoryError as error:
        return False, f"no consumed transfer was lost, but the export failed: {error}"


run_reproduction(check_behavior)
