"""Setting the retention by age again must free the full disk of a plain log, also inside a `Wrapper`.

Steps:
1. Append records until the disk stays full, and wait until all of them are older than MAX_AGE_S.
2. Run `retention --max-age`, as docs/operations.md ("Full disks") says. Repeat that a few times.
Expected: the records are removed, and the cluster resumes. CONTROL=1 runs the plain log without a wrapper.
"""

import os
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

MAX_AGE_S, ATTEMPT_COUNT = 30, 3
# If the pauses of a loaded host since the last entry exceed twice this offset, none of that time counts toward ages.
SETTINGS = "[protocol]\nmax_clock_offset_ms = 10000"


def check_retention():
    with Cluster("vsrlog", 1, 24120, disk_mib=100, settings=SETTINGS) as cluster:
        client_binary = cluster.binary
        if not IS_CONTROL:
            cluster.binary = os.path.join(os.environ["EXAMPLE_DIR"], "wrapped_log_service")
        cluster.fill_disk(0, 40)
        cluster.start_replicas()
        cluster.binary = client_binary
        cluster.wait_until_ready()
        start_time = commit_time = time.monotonic()
        # A checkpoint can free some space again, so the load ends only after a long time without a commit.
        while time.monotonic() < commit_time + MAX_AGE_S + 3:
            if cluster.append_records(1, 500)[0] == 0:
                commit_time = time.monotonic()
            else:
                cluster.fill_disk(0)
        assert commit_time - start_time < MAX_AGE_S - 5, (
            "trigger missed: the disk has filled too slowly"
        )
        assert not cluster.get_status()["is_serving"], "expected a full disk"
        for _ in range(ATTEMPT_COUNT):
            log_message(cluster.run_command("retention", "--max-age", f"{MAX_AGE_S}s"))
            if wait_until(cluster.is_ready, 8):
                return
        raise ProductFault(
            f"every record is over {time.monotonic() - commit_time:.0f} s old, but --max-age {MAX_AGE_S}s "
            f"frees nothing; {cluster.describe_usage(0)}"
        )


run_test(check_retention)
