"""docs/guide.md says that `read_at` and `read_stale` need no quorum, and an application's replica answers neither.

Two of three replicas are killed after a request has committed, and before its `Digest` entry has. The third has applied
that request, so it holds every answer. CONTROL=1 waits for the reply before the kill. Needs byte_service.rs.
"""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from fixture import IS_CONTROL, Cluster, ProductFault, run_test

import vsrlog

COUNT_QUERY = b"N" + bytes(8)
APPLY_DURATION_US = 300_000


def check_stale_read():
    cluster = Cluster("cluster", "byte_service").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    writer = vsrlog.Client.connect(cluster.config_path, timeout=3)
    reader = vsrlog.Client.connect(cluster.config_path, timeout=10)
    op = writer.submit(COUNT_QUERY).op
    survivor = cluster.find_primary()
    reader.read(COUNT_QUERY, replica=survivor, min_op=op)
    request = b"N" + struct.pack("<II", 8, APPLY_DURATION_US)
    call = ThreadPoolExecutor().submit(writer.submit, request)
    if IS_CONTROL:
        call.result()
    time.sleep(APPLY_DURATION_US / 2e6)
    cluster.stop_replicas(set(range(3)) - {survivor})
    time.sleep(1)
    try:
        answer = reader.read(COUNT_QUERY, replica=survivor, min_op=op)
    except vsrlog.CallTimeoutError as error:
        raise ProductFault(f"the read with min_op={op} fails after 10 s: {error}") from error
    return f"replica {survivor} answers at op {answer.op}"


run_test(check_stale_read, "an answer without a quorum")
