"""A resumed export that is polled with a short timeout must make progress if its consumed op is deleted.

The consumed op has 8,000 transfers, and the link has 1 Mbit/s. Each call is cancelled after 0.2 s.
Expected: within 30 s, the export returns the next op or raises an error. CONTROL=1 keeps the consumed op.
"""

import asyncio
import contextlib
import subprocess
import time

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import AsyncLedgerClient, Transfer, generate_transfer_id

# Only packets from the replica to a client are limited.
LINK_SCRIPT = """
    ip link set lo mtu 1500
    tc qdisc add dev lo root handle 1: htb default 1
    tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000
    tc class add dev lo parent 1: classid 1:2 htb rate 1mbit
    tc qdisc add dev lo parent 1:2 pfifo limit 50
    tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport 7400 0xffff flowid 1:2"""


def create_transfers(ledger, count):
    return ledger.create_transfers(
        [Transfer(generate_transfer_id(), 1, 2, 1, 1) for _ in range(count)]
    )


async def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW, replica_count=1)
    cluster.start_replicas()
    ledger = await AsyncLedgerClient.connect(cluster.config_path, operator=True)
    op = (await create_transfers(ledger, 8000)).op
    consumed = (await ledger.export_transfers(op).next_batch())[-1]
    await create_transfers(ledger, 1)
    await ledger.delete_history(op if IS_CONTROL else op + 1)
    subprocess.run(["sh", "-ec", LINK_SCRIPT], check=True)
    export = ledger.export_transfers(consumed.position.to_next())
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(TimeoutError):
            try:
                batch = await asyncio.wait_for(export.next_batch(), 0.2)
            except vsrlog.Error as error:
                return True, f"the export raised {error!r}"
            return True, f"the export returned {len(batch)} transfers"
    return False, "the export returned no transfer and raised no error in 30 s"


run_reproduction(lambda: asyncio.run(check_behavior()))
