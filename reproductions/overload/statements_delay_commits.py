"""Statements must yield to commits on a volume with a limit on its operations (guarantee 8).

Each of three replicas has a modeled volume of 3,000 operations/s and 125 MiB/s, with 0.7 ms per write and 0.5 ms per read.
After 10 million transfers, 24 clients each keep two statements in flight. With CONTROL=1 they look up 300 balances/s instead.
"""

import time

from overload_support import IS_CONTROL, Ledger, report_result, report_setup_error, wait_until

WINDOW_S = 10
settings = "[storage]\nsegment_size_mib = 16\nlog_retention_mib = 32\ncheckpoint_interval_mib = 32\nmemory_limit_mib = 1024"
cluster = Ledger(replica_count=3, account_count=200_000, size_mib=3000, settings=settings)
cluster.start_ledger()
history_load = cluster.start_load(0, clients=2, in_flight=2, batch=8000)
if not wait_until(lambda: sum(row["items"] for row in history_load.rows) > 10_000_000, 240):
    report_setup_error("the history was not loaded within 240 s")
history_load.stop_process()
time.sleep(3)
for replica in range(3):
    cluster.set_disk(
        replica,
        rate_bytes_s=125 << 20,
        operations_per_s=3000,
        write_delay_us=700,
        read_delay_us=500,
    )
writers = [cluster.start_load(zone, clients=4, rate=30, batch=100) for zone in range(3)]


def read_counters():
    rows = [cluster.fetch_metrics(replica) for replica in range(3)]
    sums = [
        sum(row[f"vsrlog_sync_duration_seconds_{name}"] for row in rows)
        for name in ["sum", "count"]
    ]
    return *sums, sum(cluster.get_disk_counter(replica, "read_count") for replica in range(3))


def measure_window():
    """Return the mean duration of a sync in ms, and a description."""
    time.sleep(3)
    first_counters = read_counters()
    time.sleep(WINDOW_S)
    sync_time_s, sync_count, read_count = (
        last - first for first, last in zip(first_counters, read_counters(), strict=True)
    )
    sync_ms, latency = 1000 * sync_time_s / sync_count, writers[0].summarize_rows(WINDOW_S)
    return (
        sync_ms,
        f"{sync_ms:.1f} ms per sync, {read_count // 3 // WINDOW_S} reads/s per disk, writes p50 {latency['p50_ms']} ms",
    )


initial_sync_ms, initial_description = measure_window()
options = {"mode": "lookup", "rate": 100} if IS_CONTROL else {"mode": "statement", "in_flight": 2}
readers = [cluster.start_load(zone, clients=8, **options) for zone in range(3)]
sync_ms, description = measure_window()
read_rate = sum(reader.summarize_rows(WINDOW_S)["items_per_s"] for reader in readers)
report_result(
    sync_ms < 2 * initial_sync_ms,
    f"without readers {initial_description}; with {read_rate} calls/s {description}",
)
