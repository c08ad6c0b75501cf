"""A primary whose link adds 20 ms to each packet during 0.8 s of every second must yield to a healthy backup.

With LOSS_PERCENT, the link drops that share of its packets instead. --control adds the 20 ms all the time.
The six replicas are in zones 2 ms apart.
The suspicion timeout is 500 ms, so that pauses of a loaded host cause no view change.
"""

import threading
import time

from ledger_cluster import IS_CONTROL, Ledger, get_setting, report_result, wait_until

DELAY_US, LOSS_PERCENT, TIMEOUT_S = 20_000, get_setting("LOSS_PERCENT", 0), 90
settings = f"[protocol]\nsuspicion_timeout_ms = {get_setting('SUSPICION_TIMEOUT_MS', 500)}\n[storage]\nsegment_size_mib = 8"
cluster = Ledger(size_mib=3000, settings=settings)
cluster.start_ledger()
loads = [cluster.start_load(zone, clients=4, rate=30, batch=10) for zone in range(3)]


def describe_latency():
    summaries = [load.summarize_rows(8) for load in loads]
    return f"p50 by zone {[row['p50_ms'] for row in summaries]} ms, p99 {[row['p99_ms'] for row in summaries]} ms"


def alternate_delay(replica):
    for _ in range(TIMEOUT_S + 60):
        cluster.set_link_rule(replica, delay_us=DELAY_US)
        time.sleep(0.8)
        cluster.set_zone_delays(2)
        time.sleep(0.2)


time.sleep(12)
initial_latency, (primary, _) = describe_latency(), cluster.get_view()
if IS_CONTROL:
    cluster.set_link_rule(primary, delay_us=DELAY_US)
elif LOSS_PERCENT:
    cluster.set_link_rule(primary, loss_permille=10 * LOSS_PERCENT)
else:
    threading.Thread(target=alternate_delay, args=(primary,), daemon=True).start()
start_time = time.monotonic()
has_yielded = wait_until(lambda: cluster.get_view()[0] != primary, TIMEOUT_S, 2)
description = f"after {time.monotonic() - start_time:.0f} s the primary has {'' if has_yielded else 'not '}yielded; "
description += f"before the fault {initial_latency}, then {describe_latency()}"
if not has_yielded:
    description += f"; the last line of status: {cluster.get_status().splitlines()[-1][:80]!r}"
    cluster.run_program("handover", "--to", (primary + 2) % 6, check=True)
time.sleep(15)
report_result(has_yielded, f"{description}; after a handover {describe_latency()}")
