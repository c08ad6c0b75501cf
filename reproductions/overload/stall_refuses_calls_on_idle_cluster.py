"""After a stall of 0.8 s, calls that have most of their timeout left must execute (docs/protocol.md, "Flow control").

One client submits 100 batches of 1,001 transfers per second with a timeout of 2 s, and all replicas are paused for 0.8 s.
The cluster needs a few milliseconds per batch. With CONTROL=1 the timeout is 30 s.
"""

import asyncio
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "ledger"))
from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main

from vsrlog import CallTimeoutError
from vsrlog.ledger import Account, AsyncLedgerClient, Transfer

TIMEOUT_S = 30 if IS_CONTROL else 2
STALL_DURATION_S = 0.8


async def measure_call(call):
    """Returns the duration of `call` in seconds, and its timeout error or None."""
    start_time = time.monotonic()
    try:
        await call
    except CallTimeoutError as error:
        return time.monotonic() - start_time, error
    return time.monotonic() - start_time, None


async def submit_batches(cluster):
    def signal_replicas(signal_number):
        for process in cluster.processes.values():
            process.send_signal(signal_number)

    client = await AsyncLedgerClient.connect(cluster.get_config_path())
    await client.create_accounts([Account(1, 1), Account(2, 1)])
    client, now_ms, tasks = client.with_timeout(TIMEOUT_S), cluster.get_time_ms(), []
    batches = [
        [Transfer(compose_id(now_ms, random.getrandbits(80)), 1, 2, 1, 1) for _ in range(1001)]
        for _ in range(100)
    ]
    for index, batch in enumerate(batches):
        if index == 10:
            signal_replicas(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(STALL_DURATION_S, signal_replicas, signal.SIGCONT)
        tasks.append(asyncio.create_task(measure_call(client.create_transfers(batch))))
        await asyncio.sleep(0.01)
    return await asyncio.gather(*tasks)


def main():
    cluster = Cluster(25040, "[storage]\nsegment_size_mib = 8\nlog_retention_mib = 8")
    cluster.start_replicas()
    results = asyncio.run(submit_batches(cluster))
    print("".join("x" if error else "." for _, error in results))
    max_latency_s = max(duration_s for duration_s, error in results if not error)
    failures = [(duration_s, error) for duration_s, error in results if error]
    if failures and max_latency_s < 0.75 * TIMEOUT_S:
        report_failure(
            f"{len(failures)} calls failed, the first after {failures[0][0]:.2f} s of {TIMEOUT_S} s, "
            f"although every other call took at most {max_latency_s:.2f} s: {failures[0][1]}"
        )


if __name__ == "__main__":
    run_main(main)
