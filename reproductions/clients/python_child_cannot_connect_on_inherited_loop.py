#!/usr/bin/env python3
"""After `fork`, a child must be able to connect again on the event loop that it has inherited.


1. Connect, append and close on an event loop. CONTROL=1 omits this.
2. Fork, as a program does to become a daemon. Only the child uses the loop from now on.
3. In the child, connect a new client and append.

Expected: the append succeeds.
"""

import asyncio
import os

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


async def append_record(config_path):
    async with await vsrlog.AsyncLogClient.connect(config_path) as log:
        await log.append(b"record")


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24970) as cluster:
        cluster.start_all()
        loop = asyncio.new_event_loop()
        if not IS_CONTROL:
            loop.run_until_complete(append_record(cluster.config_path))
        if (child_pid := os.fork()) == 0:
            try:
                loop.run_until_complete(asyncio.wait_for(append_record(cluster.config_path), 30))
            except BaseException as error:
                print(repr(error), flush=True)
                os._exit(1)
            os._exit(0)
        if os.waitpid(child_pid, 0)[1]:
            return "the child cannot use a new client"


run_reproduction(find_fault)
