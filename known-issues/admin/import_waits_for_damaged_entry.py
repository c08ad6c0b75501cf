"""One damaged entry of the old log must not block the import for ever (P109, P31).

A single replica of 0.1.0 has one flipped bit in an entry before its checkpoint. It is upgraded.
CONTROL=1 flips no bit.
Expected: `import-log` and `delete-history --before-time` end, with or without an error.
"""

import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script
from old_ledger import submit_batch

BATCH_COUNT = 40


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 21000, is_old=True)
    cluster.create_files(1, "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    for _ in range(BATCH_COUNT):
        submit_batch(cluster)
    time.sleep(2)
    cluster.stop_replicas()
    if not IS_CONTROL:
        with min(cluster.directory.glob("replica-0/wal-*")).open("r+b") as file:
            content = file.read(400_000)
            offset = next(it for it in range(200_000, 399_000) if all(content[it : it + 4]))
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1]))
        if "damaged ops" not in cluster.run_command("verify", "--replica", 0).stderr:
            raise SetupError("the flipped bit is in no entry")
    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    faults = [
        f"{arguments[0]} --timeout-ms 5000 has not ended after 25 s"
        for arguments in [["import-log"], ["delete-history", "--before-time", time.time_ns()]]
        if cluster.run_command(*arguments, "--timeout-ms", 5000, timeout_s=25).returncode == 124
    ]
    if faults:
        raise ProductFault("; ".join(faults))


run_script(run_scenario)
