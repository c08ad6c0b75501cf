"""Clients must leave a backup whose link adds 20 ms to each packet, because its zone has a healthy replica.

With BURSTS=1 the delay lasts 0.8 s of every second. --control also kills that backup.
The six replicas are in zones 2 ms apart.
"""

import threading
import time

from ledger_cluster import (
    IS_CONTROL,
    Ledger,
    get_setting,
    report_result,
    report_setup_error,
    wait_until,
)

DELAY_US, TIMEOUT_S, WINDOW_S = get_setting("DELAY_MS", 20) * 1000, get_setting("TIMEOUT_S", 90), 10
cluster = Ledger(size_mib=3000, settings="[storage]\nsegment_size_mib = 8")
cluster.start_ledger()
time.sleep(3)
backup = (cluster.get_view()[0] + 2) % 6
zone = cluster.get_zone(backup)
load = cluster.start_load(zone, clients=8, rate=100, batch=10)
other_load = cluster.start_load((zone + 1) % 3, clients=8, rate=100, batch=10)


def apply_delay():
    for _ in range(TIMEOUT_S + 60):
        cluster.set_link_rule(backup, delay_us=DELAY_US)
        time.sleep(0.8)
        if get_setting("BURSTS", 0):
            cluster.set_zone_delays(2)
        time.sleep(0.2)


def get_p90_ms():
    return [each.summarize_rows(WINDOW_S)["p90_ms"] for each in (load, other_load)]


def has_recovered():
    own_p90_ms, other_p90_ms = get_p90_ms()
    return own_p90_ms < other_p90_ms + 15


time.sleep(WINDOW_S + 5)
initial_p90_ms = get_p90_ms()
if not has_recovered():
    report_setup_error(
        f"trigger missed: the zones' p90 differ before the fault: {initial_p90_ms} ms"
    )
threading.Thread(target=apply_delay, daemon=True).start()
if IS_CONTROL:
    cluster.stop_replica(backup)
start_time = time.monotonic()
time.sleep(WINDOW_S + 2)
is_correct = wait_until(has_recovered, TIMEOUT_S - WINDOW_S, 1)
report_result(
    is_correct,
    f"p90 in the backup's zone and in another: {initial_p90_ms} ms before the fault, and {get_p90_ms()} ms after {time.monotonic() - start_time:.0f} s",
)
