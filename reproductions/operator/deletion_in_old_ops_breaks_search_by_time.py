"""Deleting a few old ops must not affect the search by time among the kept ones.

1. A ledger of 0.1.0 executes 100 batches, and trims its log, so its first ops have no timestamp after
   the upgrade and `import-log`. CONTROL=1 retains the whole log.
2. After the upgrade it executes one transfer before time T, and one after T.
3. The operator runs `delete-history --before-op 20`.
Expected: `export --from-time T` prints the transfer after T. After a successful
`delete-history --before-time T`, a lookup of the transfer before T fails.
"""

import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25690, is_old=True)
    retention_mib = 512 if IS_CONTROL else 1
    cluster.create_files(
        1,
        f"[storage]\nsegment_size_mib = 1\ncheckpoint_interval_mib = 1\nlog_retention_mib = {retention_mib}",
    )
    cluster.start_replicas(0)
    cluster.wait_until_ready()

    def submit_transfer(*options):
        return cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 5, *options)

    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    for _ in range(100):
        submit_transfer(
            *[f"--link=from=1,to=2,amount={(index + 1) << 40 | index}" for index in range(5999)]
        )
    time.sleep(1)
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("import-log")
    earlier_id = submit_transfer().split()[1]
    time.sleep(1)
    time_ns = time.time_ns()
    time.sleep(1)
    submit_transfer()
    cluster.run_checked("delete-history", "--before-op", 20)

    faults = []
    export = cluster.run_command("export", "--from-time", time_ns)
    if len(export.stdout.splitlines()) != 1:
        faults.append(f"export --from-time T: {export.stderr.strip()}")
    deletion = cluster.run_command("delete-history", "--before-time", time_ns)
    if (
        deletion.returncode == 0
        and cluster.run_command("lookup-transfer", earlier_id).returncode == 0
    ):
        faults.append(
            f"delete-history --before-time T exits with 0 ({deletion.stdout.strip()}), and deletes nothing"
        )
    if faults:
        raise ProductFault("\n".join(faults))


run_script(run_scenario)
