"""A ledger replica whose memory limit exceeds the sizing of docs/ledger.md must run, or recover after an OOM kill.

Steps:
1. Start one replica in a cgroup with 1,700 MiB. For 4 million accounts, docs/ledger.md gives at most about 1,530 MiB:
   70 bytes per account, and 60 bytes for each of up to 22 million transfers.
2. Offer TRANSFERS_PER_S (300,000) until the kernel kills the replica, or until 30 million transfers have committed.
3. Stop the load, and restart the replica after each kill, as a supervisor does.

Expected: no kill, or one of four restarts stays up for 20 s. CONTROL=1 sets 3,500 MiB.
Requires root, the version 1 memory controller, and 3 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import os
import re

import support


def run_scenario():
    cluster = support.Cluster("--replica-count", 1, program="fernhollow")
    limit_bytes = (3500 if support.IS_CONTROL else 1700) << 20
    cgroup, cluster.prefixes[0] = support.create_cgroup(
        "memory", "replica", {"memory.limit_in_bytes": limit_bytes}
    )
    cluster.start_replicas([0])
    load = support.LedgerLoad(
        cluster, 4_000_000, int(os.environ.get("TRANSFERS_PER_S", 300_000)), 4000
    )

    def has_exited():
        return cluster.replicas[0].poll() is not None

    support.wait_until(
        lambda: has_exited() or len(load.rows) * 4000 >= 30_000_000, 240, "the load is too slow"
    )
    load.process.kill()
    peak_mib = int(support.read_file(f"{cgroup}/memory.max_usage_in_bytes")) >> 20
    print(
        f"{len(load.rows) * 4000} transfers, peak memory {peak_mib} MiB, exit code {cluster.replicas[0].poll()}"
    )
    if not has_exited():
        return
    for _ in range(4):
        cluster.start_replica(0)
        was_killed = support.wait_until(has_exited, 20)
        print(
            re.findall(r"head_op=\d+ checkpoint_op=\d+", cluster.read_log(0))[-1],
            f"exit code {cluster.replicas[0].poll()}",
        )
        if not was_killed:
            return
    raise support.ProductFault(
        "the kernel killed the replica, and each of four restarts without any load"
    )


support.run_test(run_scenario)
