"""A session expires although its request waits at the primary for a late checkpoint.

Steps: checkpoints are slow, and several clients append large records, each one at a time and without a pause.
Expected: no append fails because its session has expired. CONTROL=1 does not slow the checkpoints.
"""

import os
import random
import threading
import time

from fault_cluster import SOURCE_DIRECTORY, Cluster, run_in_namespaces, run_shell

import vsrlog

SESSION_TIMEOUT_MS = int(os.environ.get("SESSION_TIMEOUT_MS", 400))
CLIENT_COUNT, MAX_APPEND_COUNT = int(os.environ.get("CLIENT_COUNT", 4)), 200


def run_test():
    os.environ["CHUNK_DELAY_US"] = "0" if os.environ.get("CONTROL") == "1" else "12000000"
    settings = (
        f"[protocol]\nsession_timeout_ms = {SESSION_TIMEOUT_MS}\n"
        "[storage]\ncheckpoint_interval_mib = 3\nsegment_size_mib = 8\nmemory_limit_mib = 1024\n"
    )
    cluster = Cluster("vsrlog", 3, settings)
    library = f"{cluster.directory}/faults.so"
    run_shell(
        f"cc -O2 -c -fPIC -Dpwrite64=write_with_faults -o {library}.o {SOURCE_DIRECTORY}/machine_faults.c && "
        f"cc -O2 -shared -fPIC -o {library} {library}.o {SOURCE_DIRECTORY}/slow_checkpoints.c -ldl"
    )
    cluster.start_replicas()
    latencies, errors, deadline = [], [], time.monotonic() + 25

    def append_records():
        client = vsrlog.LogClient.connect(cluster.config_path, timeout=15)
        while len(latencies) < MAX_APPEND_COUNT and time.monotonic() < deadline:
            start_time = time.monotonic()
            try:
                client.append(random.randbytes(1_000_000))
            except vsrlog.CallTimeoutError:
                return
            except vsrlog.Error as error:
                errors.append(f"{error!r} after {time.monotonic() - start_time:.1f} s")
            latencies.append(time.monotonic() - start_time)

    threads = [threading.Thread(target=append_records) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(
        f"{len(latencies)} appends, of which the slowest took {max(latencies):.1f} s; "
        f"expected no expired session, found {len(errors)} errors: {errors[:2]}"
    )
    return bool(errors)


run_in_namespaces(run_test)
