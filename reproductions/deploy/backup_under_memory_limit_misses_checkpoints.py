"""`backup create` in a container of the documented size must complete while the ledger is in use.

1. Start one ledger replica in a control group with MEMORY_LIMIT_MIB, and create ACCOUNT_COUNT accounts.
2. Submit TRANSFERS_PER_S transfers between random accounts.
3. Run `backup create` in a second control group with the same limit. Its S3 server answers each call after LATENCY_MS.

Expected: the backup succeeds. CONTROL=1 runs it without a memory limit.
Requires root, the version 1 memory controller, and 2 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import os
import sys
import time

import support

sys.path.insert(0, os.path.join(support.SCRIPT_DIRECTORY, "..", "backup"))

from s3_server import S3Server

LIMIT_BYTES = int(os.environ.get("MEMORY_LIMIT_MIB", 1000)) << 20
ACCOUNT_COUNT = int(os.environ.get("ACCOUNT_COUNT", 1_800_000))
TRANSFERS_PER_S = int(os.environ.get("TRANSFERS_PER_S", 300_000))
LATENCY_MS = int(os.environ.get("LATENCY_MS", 80))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 150))


def run_scenario():
    server = S3Server(7390)

    def delay_call(method, key, execute_call):
        time.sleep(LATENCY_MS / 1000)
        return execute_call()

    server.intercept_call = delay_call
    settings = {"memory.limit_in_bytes": LIMIT_BYTES}
    cluster = support.Cluster("--replica-count", 1, program="fernhollow")
    _, cluster.prefixes[0] = support.create_cgroup("memory", "replica", settings)
    _, backup_prefix = support.create_cgroup("memory", "backup", settings)
    cluster.start_replicas([0])
    load = support.LedgerLoad(cluster, ACCOUNT_COUNT, TRANSFERS_PER_S, 4000)
    load.measure_interval("before the backup", 20)
    start_time = time.monotonic()
    program = os.path.join(support.BINARY_DIRECTORY, "fernhollow")
    arguments = [
        "backup",
        "create",
        server.get_url("backups"),
        "--replica",
        0,
        "--config",
        cluster.directory,
    ]
    process = support.start_process(
        [*([] if support.IS_CONTROL else backup_prefix), program, *arguments]
    )
    support.wait_until(lambda: process.poll() is not None, TIMEOUT_S, "the backup does not end")
    load.summarize_interval("during the backup", start_time)
    print(f"exit code {process.poll()} after {time.monotonic() - start_time:.0f} s")
    if process.poll() != 0:
        raise support.ProductFault("the backup has not succeeded")


support.run_test(run_scenario)
