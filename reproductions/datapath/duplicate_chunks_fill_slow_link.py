"""An idle cluster must copy its history to an erased replica about once, on an inbound link of 8 Mbit/s.

--control raises the suspicion timeout to 1 s, which makes the timeout of a chunk request 4 s instead of 240 ms.
"""

import shutil
import time

from ledger_cluster import IS_CONTROL, Ledger, report_result, report_setup_error, wait_until

TIMEOUT_S = 130
settings = f"""[protocol]
suspicion_timeout_ms = {1000 if IS_CONTROL else 60}
[storage]
memory_limit_mib = 1024
segment_size_mib = 16
log_retention_mib = 16
checkpoint_interval_mib = 16"""
cluster = Ledger(
    replica_count=3, account_count=100_000, size_mib=2000, uses_bridge=True, settings=settings
)
cluster.start_ledger()
load = cluster.start_load(0, clients=1, rate=40, batch=8000)
if not wait_until(lambda: sum(row["items"] for row in load.rows) > 3_000_000, 300):
    report_setup_error("the history was not loaded within 300 s")
load.stop_process()
time.sleep(3)
primary = cluster.get_view()[0]
replica = 1 if primary == 2 else 2
history_bytes = cluster.fetch_metrics(primary)["vsrlog_history_bytes"]
cluster.stop_replica(replica)
shutil.rmtree(f"{cluster.directory}/cluster/replica-{replica}")
cluster.set_rate(replica, 8000, sides=(1,))
first_bytes, start_time = cluster.get_delivered_bytes(replica), time.monotonic()
cluster.start_replica(replica)


def fetch_local_bytes():
    return cluster.fetch_metrics(replica).get("vsrlog_history_local_bytes", 0)


report_result(
    wait_until(lambda: fetch_local_bytes() >= history_bytes, TIMEOUT_S, 1),
    f"after {time.monotonic() - start_time:.0f} s the replica has {fetch_local_bytes() // 1e6:.0f} of {history_bytes // 1e6:.0f} MB, "
    f"and has received {(cluster.get_delivered_bytes(replica) - first_bytes) // 10**6} MB",
)
