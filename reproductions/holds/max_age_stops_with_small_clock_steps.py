"""`--max-age` removes no record of a quiet plain log if the wall clocks step forward by 35 ms between appends, as with SNTP.

The steps total less than `max_clock_offset_ms`. CONTROL=1 omits them.
"""

import time

from holds_support import IS_CONTROL, STORAGE_SETTINGS, Cluster, report_failure, run_reproduction

# isort: split
# holds_support adds this module's directory to the search path.
import cluster_support

cluster_support.CLOCK_SOURCE = cluster_support.CLOCK_SOURCE.replace(
    "time->tv_sec += *offset_s;",
    "long ns = time->tv_sec * 1000000000L + time->tv_nsec + *offset_s * 1000000L; time->tv_sec = ns / 1000000000L; time->tv_nsec = ns % 1000000000L;",
)

MAX_AGE_S, APPEND_COUNT, INTERVAL_S, STEP_MS = 5, 12, 3, 35
GRACE_MS = 8000


def main():
    cluster = Cluster(
        7400, f"{STORAGE_SETTINGS}[protocol]\nclock_jump_grace_ms = {GRACE_MS}\n", program="vsrlog"
    )
    cluster.start_replicas()
    cluster.run_checked("retention", "--max-age", f"{MAX_AGE_S}s")
    for index in range(APPEND_COUNT):
        cluster.run_checked("append", f"record-{index}")
        time.sleep(INTERVAL_S / 2)
        if not IS_CONTROL:
            # This harness takes the offset in milliseconds.
            cluster.set_clock_offset(STEP_MS * (index + 1))
        time.sleep(INTERVAL_S / 2)
    cluster.run_checked("append", "last")
    record_count = len(cluster.run_checked("tail").splitlines())
    message = (
        f"with max_age={MAX_AGE_S} s and clock_jump_grace_ms={GRACE_MS}, the log has {record_count} of {APPEND_COUNT + 1} records "
        f"that were appended at intervals of {INTERVAL_S} s"
    )
    if record_count > APPEND_COUNT:
        report_failure(message)
    return message


run_reproduction(main)
