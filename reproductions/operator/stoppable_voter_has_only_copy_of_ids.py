"""Any `stoppable_voter_count` voters can be stopped without stopping commits.

1. A ledger with one replica executes 6 million transfers.
2. The operator adds two standbys, and promotes both. CONTROL=1 then waits until they have copied the history.
3. Once `status` says that one voter can be stopped safely, replica 0 gets SIGTERM.
4. One client repeats a transfer, whose id is seconds old. Another client then submits a new transfer.
Expected: the new transfer executes within 20 s.

Requires the `vsrlog` package and numpy. The transfer rate is the documented minimum, to keep the data small.
"""

import numpy
from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, assign_transfer_ids

SETTINGS = "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 8\nlog_retention_mib = 8\ntransfer_rate_mib_s = 16"


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25810)
    cluster.create_files(1, SETTINGS)
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    transfers, samples = numpy.zeros(8000, TRANSFER_DTYPE), []
    transfers["debit_account_id_low"], transfers["credit_account_id_low"], transfers["ledger"] = (
        1,
        2,
        1,
    )
    with LedgerClient.connect(str(cluster.config_path)) as ledger:
        ledger.create_accounts([Account(id=1, ledger=1), Account(id=2, ledger=1)])
        for _ in range(750):
            assign_transfer_ids(transfers)
            transfers["id_low"], transfers["amount"] = numpy.random.randint(
                1, 1 << 63, (2, len(transfers))
            )
            ledger.create_transfers(transfers)
            samples.append(transfers[0].copy())
    additions = [
        cluster.begin_member_command("add", cluster.get_address(zone), "--standby", "--zone", zone)
        for zone in [1, 2]
    ]
    cluster.start_replicas(1, 2)
    if any(process.wait(60) for process, _ in additions):
        raise SetupError("member add failed")
    cluster.run_checked("member", "promote", 1, 2, "--timeout-ms", 60_000)
    if IS_CONTROL:
        wait_until(
            lambda: "3 of 3 replicas have all of it" in cluster.run_command("status").stdout, 60
        )
    wait_until(lambda: cluster.get_status()["stoppable_voter_count"] == 1, 60)
    print(cluster.run_checked("status", "--wait-s", 60), end="")
    cluster.stop_replicas(0)
    sample = samples[600]
    transfer_id = int(sample["id_high"]) << 64 | int(sample["id_low"])
    retry = cluster.run_command(
        "transfer",
        "--from",
        1,
        "--to",
        2,
        "--amount",
        sample["amount"],
        "--id",
        transfer_id,
        "--timeout-ms",
        5000,
    )
    print("repetition:", (retry.stdout + retry.stderr).strip())
    result = cluster.run_command(
        "transfer", "--from", 1, "--to", 2, "--amount", 1, "--timeout-ms", 20_000
    )
    if result.returncode != 0:
        raise ProductFault(
            f"a new transfer fails: {result.stderr}{cluster.run_command('status').stderr}"
        )


run_script(run_scenario)
