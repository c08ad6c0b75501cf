"""An append that the log refuses fails with `execution == EXECUTED`, although it is not in the log.

The replies to one client are lost for a moment, while another client's replies exceed `max_retained_reply_bytes`.
`MODE=mismatch` uses `append_after` instead of a fenced log. `CONTROL=1` keeps the default retention of replies.
"""

import asyncio
import os

from fault_cluster import CLIENT_NODES, Cluster, run_in_namespaces

import vsrlog

IS_CONTROL, USES_MISMATCH = os.environ.get("CONTROL") == "1", os.environ.get("MODE") == "mismatch"


async def open_session(client, position):
    """Stores an offset. The low limit may drop the reply to this call too, and a repetition is harmless."""
    for _ in range(10):
        try:
            return await client.store_offset("consumer", position)
        except vsrlog.Error as error:
            print(f"store_offset is repeated after {error!r}")
    raise RuntimeError("store_offset failed 10 times")


async def run_appends(cluster):
    client = await vsrlog.AsyncLogClient.connect(cluster.config_path, timeout=20)
    first_position = await client.append(b"first")
    await client.append(b"second")
    if not USES_MISMATCH:
        await client.acquire_writer()
    others = [
        await vsrlog.AsyncLogClient.connect(cluster.config_path, timeout=20) for _ in range(100)
    ]
    for _ in range(8):
        await asyncio.gather(*(open_session(it, first_position) for it in others))
        await open_session(client, first_position)
        await asyncio.sleep(0.1)
        cluster.set_links(
            {
                (replica + 1, node): dict(loss_permille=1000)
                for replica in cluster.replicas
                for node in CLIENT_NODES
            }
        )
        calls = [
            client.append_after(first_position, [b"refused"])
            if USES_MISMATCH
            else client.append(b"refused")
        ]
        await asyncio.sleep(0.05)
        other_calls = [it.store_offset("consumer", first_position) for it in others]
        await asyncio.sleep(0.6)
        # The restart closes the connections, so the transport does not retransmit the replies.
        for replica in cluster.replicas:
            cluster.stop_replica(replica)
        cluster.set_links({})
        cluster.start_replicas()
        (result,) = await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.gather(*other_calls, return_exceptions=True)
        bodies = [bytes(it.body) for it in await client.read_records(first_position, 10)]
        print(f"result: {result!r}, execution: {getattr(result, 'execution', None)}, log: {bodies}")
        if (
            getattr(result, "execution", None) == vsrlog.Execution.EXECUTED
            and b"refused" not in bodies
        ):
            return True
    return False


def run_test():
    cluster = Cluster(
        "vsrlog", 3, "" if IS_CONTROL else "[protocol]\nmax_retained_reply_bytes = 3000"
    )
    cluster.start_replicas()
    return asyncio.run(run_appends(cluster))


run_in_namespaces(run_test)
