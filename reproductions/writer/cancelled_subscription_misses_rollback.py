"""An open subscription or export must fail with RolledBack after a rollback of all disks, also after a timeout.

1. All disks are copied, and the items 901 to 905 are written.
2. A consumer subscribes from op 1 while the replicas are paused, and its first wait ends by asyncio.wait_for.
   The replicas continue. The consumer is busy, so their reply stays in its client.
3. All disks are rolled back, and the items 1 to 8 are written.
4. The consumer continues.

Expected: RolledBackError, or exactly the items 1 to 8. CONTROL=1 consumes the reply before the rollback.
"""

import asyncio
import signal
import time

from log_cluster import (
    IS_CONTROL,
    Cluster,
    SetupError,
    copy_disks,
    roll_back_disks,
    run_reproduction,
)

import vsrlog


async def consume_items():
    cluster = Cluster.create_cluster(7400)
    cluster.start_replicas()
    copy_disks(cluster)
    for number in range(901, 906):
        cluster.run_command("append", number)
    client = await vsrlog.AsyncLogClient.connect(cluster.config_path)
    subscription, numbers = client.subscribe(1), []

    async def read_batch(timeout_s):
        numbers.extend(
            int(record.body)
            for record in await asyncio.wait_for(subscription.next_batch(), timeout_s)
        )

    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    try:
        await read_batch(0.2)
        raise SetupError("a paused replica answered")
    except TimeoutError:
        pass
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    time.sleep(3)
    if IS_CONTROL:
        await read_batch(20)
    roll_back_disks(cluster)
    for number in range(1, 9):
        cluster.run_command("append", number)
    # It waits until the client has reconnected.
    for replica in range(3):
        await client.get_status(replica)
    try:
        while 8 not in numbers:
            await read_batch(20)
    except vsrlog.RolledBackError:
        return True, f"RolledBackError after {numbers}"
    return numbers == list(
        range(1, 9)
    ), f"the consumer got {numbers} without an error; the log has 1 to 8"


run_reproduction(lambda: asyncio.run(consume_items()))
