"""After a pause of 5 s, a cluster at 55% of its capacity must answer calls again, although each is tried up to three times.

Three replicas have links of 20 Mbit/s, which carry about 100,000 transfers/s. 60 clients offer 55,000/s in batches of 500.
A call has a timeout of 2 s, and a failed batch is submitted again, as docs/ledger.md says. CONTROL=1 submits each batch once.
"""

import signal
import time
from collections import Counter

from overload_support import IS_CONTROL, Ledger, get_setting, report_result, report_setup_error

BATCH_SIZE, OFFERED_RATE = get_setting("BATCH_SIZE", 500), get_setting("OFFERED_RATE", 55_000)
RECOVERY_S, WINDOW_S = get_setting("RECOVERY_S", 10), 10
settings = "[storage]\nsegment_size_mib = 16\nlog_retention_mib = 64\ncheckpoint_interval_mib = 64\nmemory_limit_mib = 1024"
cluster = Ledger(
    replica_count=3,
    size_mib=5000,
    settings=settings,
    uses_bridge=bool(get_setting("USES_BRIDGE", 0)),
)
cluster.start_ledger()
for replica in range(3):
    cluster.set_rate(replica, get_setting("LINK_KBIT_S", 20_000))
options = dict(
    clients=get_setting("CLIENTS_PER_ZONE", 20),
    rate=OFFERED_RATE // BATCH_SIZE // 3,
    batch=BATCH_SIZE,
    timeout_ms=get_setting("TIMEOUT_MS", 2000),
)
loads = [cluster.start_load(zone, attempts=1 if IS_CONTROL else 3, **options) for zone in range(3)]


def measure_goodput(duration_s):
    return sum(load.summarize_rows(duration_s)["items_per_s"] for load in loads)


def fetch_commit_op():
    return max(cluster.fetch_metrics(replica)["vsrlog_commit_op"] for replica in range(3))


time.sleep(11)
if (initial_rate := measure_goodput(8)) < 0.85 * OFFERED_RATE:
    report_setup_error(
        f"only {initial_rate} of {OFFERED_RATE} transfers/s were answered before the pause"
    )
for signal_number, duration_s in [
    (signal.SIGSTOP, get_setting("PAUSE_S", 5)),
    (signal.SIGCONT, RECOVERY_S),
]:
    for process in cluster.replicas.values():
        process.send_signal(signal_number)
    time.sleep(duration_s)
first_op = fetch_commit_op()
time.sleep(WINDOW_S)
commit_rate, goodput = (
    int(fetch_commit_op() - first_op) * BATCH_SIZE // WINDOW_S,
    measure_goodput(WINDOW_S),
)
errors = sum((Counter(row["errors"]) for load in loads for row in load.rows[-WINDOW_S:]), Counter())
report_result(
    goodput >= 0.8 * initial_rate,
    f"expected about {initial_rate} answered transfers/s from {RECOVERY_S} s after the pause on, got {goodput}, "
    f"while the cluster committed at least {commit_rate}/s; errors: {dict(errors)}",
)
