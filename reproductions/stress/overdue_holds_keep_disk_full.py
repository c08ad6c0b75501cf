"""A ledger whose disk is full must resume after `delete-history` (docs/operations.md, "Full disks").

Steps:
1. Fill a disk of 400 MiB with holds whose timeouts end soon afterwards. The time with a full disk does not count toward those.
2. Delete all history with `--shorten-id-window`, and try a transfer. Repeat that while holds expire.

Expected: all holds expire, and a transfer commits. With CONTROL=1 the holds have no timeout, and the first deletion suffices.
"""

import time

from stress_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    build_transfers,
    create_accounts,
    get_parameter,
    log_message,
    run_test,
    submit_batches,
)

from vsrlog import ledger

ACCOUNT_COUNT = 100_000


def check_resumption():
    with Cluster(
        "fernhollow",
        get_parameter("REPLICAS", 1),
        7400,
        get_parameter("FILE_SYSTEM", "tmpfs"),
        get_parameter("DISK_MIB", 400),
    ) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        deadline = time.time() + get_parameter("DEADLINE_S", 60)

        def build_holds():
            timeout_s = 0 if IS_CONTROL else max(1, int(deadline - time.time()))
            return build_transfers(ACCOUNT_COUNT, flags=ledger.PENDING, timeout_s=timeout_s)

        with cluster.connect_client(timeout=10) as client:
            create_accounts(client, ACCOUNT_COUNT)
            hold_count, error = submit_batches(client, build_holds, 5000)
        log_message(hold_count, "holds;", error)
        client = cluster.connect_client()
        refusal_count, previous_count = 0, None
        while refusal_count < 4:
            hold_count = client.get_table_usage().hold_count
            log_message(cluster.describe_usage(0), "; open holds:", hold_count)
            log_message(
                *cluster.run_command(
                    "delete-history",
                    "--before-op",
                    client.get_summary().op + 1,
                    "--shorten-id-window",
                )
            )
            time.sleep(9)
            exit_code, output = cluster.run_command(
                "transfer", "--from", 1, "--to", 2, "--amount", 1, "--timeout-ms", 8000
            )
            if exit_code == 0 and (IS_CONTROL or hold_count == 0):
                return log_message("expected a commit after the deletion, and got one")
            is_stalled = exit_code != 0 and hold_count == previous_count
            refusal_count, previous_count = (refusal_count + 1) * is_stalled, hold_count
        raise ProductFault(
            f"expected a commit after all history was deleted, but {client.get_table_usage().hold_count} holds stay overdue, "
            f"and a transfer fails: {output}"
        )


run_test(check_resumption)
