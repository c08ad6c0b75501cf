"""A replica must recover once transient read errors have ended.

Steps, with REPLICA_COUNT (1) ledger replicas on 150 MiB of ext4. Settings are the defaults, except that
`scrub_interval_ms` is 500, which shortens the wait for the scrubber.
1. Submit 800,000 transfers, so that a checkpoint exists.
2. For 30 s, every read of the data directory of replica 0 fails with EIO. Writes succeed, no stored byte
   changes, and no client sends anything. CONTROL=1 omits the errors.
3. Wait for up to 30 s. If replica 0 is not ready, restart it, and wait for 30 s more.
Expected: replica 0 is ready without the restart, or has stopped and is ready after it. A transfer commits.
"""

import os
import time

from ledger_load import connect_client, create_accounts, create_transfers
from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until


def check_recovery():
    replica_count, settings = (
        int(os.environ.get("REPLICA_COUNT", 1)),
        "[protocol]\nscrub_interval_ms = 500",
    )
    with Cluster("fernhollow", replica_count, 24250, "ext4", 150, settings) as cluster:
        cluster.enable_io_faults()
        cluster.start_replicas()
        cluster.wait_until_ready()
        with connect_client(cluster) as client:
            create_accounts(client)
            for _ in range(100):
                create_transfers(client)
        time.sleep(2)
        log_message("before:", cluster.describe_usage(0))
        trigger_path = f"{cluster.directory}/{'unused' if IS_CONTROL else 'read_error-0'}"
        open(trigger_path, "w").close()
        time.sleep(30)
        os.unlink(trigger_path)
        log_message("after:", cluster.describe_usage(0))
        if cluster.processes[0].poll() is not None:
            cluster.start_replicas([0])
        if not wait_until(cluster.is_ready, 30):
            cluster.print_diagnostics()
            cluster.kill_replicas([0])
            cluster.start_replicas([0])
            outcome = (
                "a restart ends that"
                if wait_until(cluster.is_ready, 30)
                else "also 30 s after a restart"
            )
            raise ProductFault(f"replica 0 is not ready 30 s after the last read error; {outcome}")
        create_transfers(connect_client(cluster))


run_test(check_recovery)
