"""A client that reaches two of three replicas, but not the primary, can write and read, but gets no statement or past balance of an idle ledger.

nft drops the datagrams of the client's group to the primary. CONTROL=1 drops those to a backup.
"""

import subprocess
import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    compose_id,
    connect_client,
    report_failure,
    report_setup_error,
    run_reproduction,
)

CLIENT_GROUP = 4242


def main():
    from vsrlog.ledger import Account

    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    connect_client(cluster).create_accounts([Account(account_id, 1) for account_id in (1, 2)])
    time.sleep(2)
    primary = next(replica for replica in range(3) if cluster.get_metric(replica, "vsrlog_primary"))
    port = cluster.base_port + (primary + IS_CONTROL) % 3
    rules = f"table inet test {{\n chain output {{\n type filter hook output priority 0;\n meta skgid {CLIENT_GROUP} udp dport {port} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def run_client(*arguments):
        start_time = time.monotonic()
        result = subprocess.run(
            [cluster.binary, *map(str, arguments)],
            env=cluster.get_environment("commands"),
            group=CLIENT_GROUP,
            capture_output=True,
            text=True,
        )
        print(
            f"{arguments[0]}: exit code {result.returncode} after {time.monotonic() - start_time:.1f} s {result.stderr.strip()}"
        )
        return result

    if (
        run_client(
            "transfer",
            "--from",
            1,
            "--to",
            2,
            "--amount",
            5,
            "--id",
            compose_id(cluster.get_time_ms(), 1),
        ).returncode
        or run_client("balance", 2).returncode
    ):
        report_setup_error("the client cannot write or read")
    time.sleep(2)
    cutoff_ns = time.time_ns() - 10**9
    results = [
        run_client("statement", 2, "--to-time", cutoff_ns),
        run_client("trial-balance", "--at-time", cutoff_ns),
    ]
    if failures := [result.stderr.strip() for result in results if result.returncode]:
        report_failure(
            f"expected a statement and a trial balance from a client that can write and read, but got {failures}"
        )
    return "the client got its statement and its trial balance"


run_reproduction(main)
