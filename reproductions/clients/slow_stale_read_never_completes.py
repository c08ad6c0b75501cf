#!/usr/bin/env python3
"""`read_at` and `read_stale` must return an answer that takes a third of the timeout.


1. Start three replicas of byte_service.rs, and connect with the default timeout of 30 s.
2. Read with `min_op` a query whose `defer_read` job takes 8 s. CONTROL=1 reads it linearizably.

Expected: the read returns the answer.
"""

import struct

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction

import vsrlog


def find_fault():
    with Cluster(find_example("byte_service"), 24650) as cluster:
        cluster.start_all()
        with vsrlog.Client.connect(cluster.config_path) as client:
            op = client.submit(b"N").op
            try:
                client.read(b"J" + struct.pack("<II", 8, 8000), min_op=None if IS_CONTROL else op)
            except vsrlog.CallTimeoutError as error:
                return f"a query of 8 s on an idle cluster failed after 30 s: {error}"


run_reproduction(find_fault)
