"""A lookup and an export must agree on an imported transfer, and a retry gets its first answer.

1. A ledger of 0.1.0 with a checkpoint interval of 1 MiB executes 100 batches of 6,000 transfers. Its processes have
   a wall clock of two days ago. CONTROL=1 submits 40 batches.
2. Today it takes a load until it has a checkpoint, which discards those ids. Its log is retained from op 1.
3. It starts with the new binary, and the operator runs `import-log`.
Expected: for the last transfer of each batch, `lookup-transfer` prints the line that `export` prints, and
`transfer --id` with the same fields succeeds with `exists`.
"""

import json
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, create_clock_environment, run_script

BATCH_SIZE = 6000


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25570, is_old=True)
    cluster.environment = create_clock_environment(work_directory, -2 * 86_400)
    cluster.create_files(1, "[storage]\ncheckpoint_interval_mib = 1")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    links = [
        f"--link=from=1,to=2,amount={(index + 1) << 40 | index}" for index in range(BATCH_SIZE - 1)
    ]

    def submit_batch():
        return cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 5, *links)

    for _ in range(40 if IS_CONTROL else 100):
        submit_batch()
    last_expired_op = cluster.get_status()["commit"]
    cluster.stop_replicas()

    cluster.environment = {}
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    while cluster.list_replica_statuses()[0]["checkpoint"]["head"]["op"] <= last_expired_op + 4:
        submit_batch()
    time.sleep(2)
    cluster.stop_replicas()

    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("import-log")
    lines = cluster.run_checked("export", "--to-op", last_expired_op).splitlines()[
        BATCH_SIZE - 1 :: BATCH_SIZE
    ]
    differences = []
    for line in lines:
        transfer = json.loads(line)
        del transfer["position"]
        lookup = cluster.run_command("lookup-transfer", transfer["id"])
        retry = cluster.run_command(
            "transfer",
            "--from",
            1,
            "--to",
            2,
            "--amount",
            transfer["amount"],
            "--id",
            transfer["id"],
        )
        if lookup.returncode != 0 or json.loads(lookup.stdout) != transfer or retry.returncode != 0:
            differences.append(
                f"export: {line}\nlookup: {lookup.stdout}{lookup.stderr}retry: {retry.stdout}{retry.stderr}"
            )
    print(f"{len(lines)} transfers are checked")
    if differences:
        raise ProductFault(
            f"{len(differences)} of {len(lines)} exported transfers are not found by id\n{differences[0]}"
        )


run_script(run_scenario)
