"""After an append of a writer has raised, further appends must fail with WriterStopped.

KIND=type (default): the second of three appends raises TypeError, so the log has a hole.
KIND=timeout: the second append ends by asyncio.wait_for during a pause of the replicas, and is repeated, so it is stored twice.
CONTROL=1 uses an oversized record, or the client's own timeout. Both stop the writer.
"""

import asyncio
import os
import signal

from log_cluster import IS_CONTROL, Cluster, SetupError, run_reproduction

import vsrlog


async def write_records():
    cluster = Cluster.create_cluster(7400)
    cluster.start_replicas()
    client = await vsrlog.AsyncLogClient.connect(cluster.config_path)
    writer = await client.with_timeout(1 if IS_CONTROL else 30).acquire_writer()
    await writer.append(b"1")
    is_timeout = os.environ.get("KIND") == "timeout"
    for process in cluster.processes.values() if is_timeout else []:
        process.send_signal(signal.SIGSTOP)
    try:
        await asyncio.wait_for(
            writer.append(b"2" if is_timeout else bytes(2 << 20) if IS_CONTROL else "2"), 2
        )
        raise SetupError("the append has succeeded")
    except (TypeError, TimeoutError, vsrlog.Error) as error:
        first_error = type(error).__name__
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    cluster.wait_until_serving()
    try:
        await writer.append(b"2" if is_timeout else b"3")
    except vsrlog.WriterStoppedError:
        return True, f"WriterStoppedError after {first_error}"
    return (
        False,
        f"an append succeeded after {first_error}; the log has {[record.body for record in await client.read_records(1, 9)]}",
    )


run_reproduction(lambda: asyncio.run(write_records()))
