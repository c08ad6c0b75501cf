"""`import-log` must import every request that 0.1.0 has accepted.

1. A ledger of 0.1.0 has `max_request_bytes = 262144`. CONTROL=1 keeps the default.
2. It declines one batch of 8,000 transfers between accounts that do not exist, and then executes valid batches
   until it has a checkpoint.
3. It starts with the new binary.
Expected: `import-log` succeeds, and `export` prints no null field.
"""

import random
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25790, is_old=True)
    cluster.create_files(
        1,
        "[storage]\ncheckpoint_interval_mib = 1"
        + ("" if IS_CONTROL else "\n[protocol]\nmax_request_bytes = 262144"),
    )
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    account_ids = [random.getrandbits(127) for _ in range(8)]
    links = [
        "--link=from={},to={},amount={}".format(
            *random.sample(account_ids, 2), random.getrandbits(63) + 1
        )
        for _ in range(7999)
    ]
    arguments = [
        "transfer",
        "--from",
        account_ids[0],
        "--to",
        account_ids[1],
        "--amount",
        1,
        *links,
    ]
    if "not_found" not in cluster.run_command(*arguments).stderr:
        raise SetupError("the first batch was not declined")
    for account_id in account_ids:
        cluster.run_checked("create-account", account_id)
    for _ in range(12):
        cluster.run_checked(*arguments)
    time.sleep(2)
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    result = cluster.run_command("import-log")
    incomplete_count = sum("null" in line for line in cluster.run_checked("export").splitlines())
    if result.returncode != 0 or incomplete_count:
        raise ProductFault(
            f"{incomplete_count} transfers have a null field; import-log: {result.stderr}"
        )


run_script(run_scenario)
