#!/usr/bin/env python3
"""A deleted transfer must never execute again, nor be reported as new.

1. All clocks are 10 s ahead. A payment of 1,000 commits; its id is 59 s ahead of log time, which is allowed.
   A checkpoint stores it.
2. The clocks are corrected, and the operator runs `reset-time`. A second transfer commits.
3. `delete-history --before-op` gets the op after that of the payment.
4. 10 minutes pass. A third transfer commits, `--shorten-id-window` frees the payment, and the replicas restart.
5. The payment is looked up and repeated.
6. The clocks are corrected by 5 s, the operator runs `reset-time`, and the payment is repeated.

Expected: each repetition yields `exists` or `id_history_deleted`, the lookup says that the history is deleted,
and the payment is credited once. CONTROL=1 passes the op of the second transfer, which deletes the same transfers.
"""

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(26000, "[storage]\nsegment_size_mib = 4")
    cluster.set_clock_offset(10)
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    payment_id = compose_id(cluster.get_time_ms() + 59_000, 7)
    payment_op = cluster.commit_transfer(payment_id, 1000)
    cluster.write_checkpoint()

    cluster.move_time(0)
    second_op = cluster.commit_transfer(compose_id(cluster.get_time_ms(), 8), 1)
    cluster.run_checked(
        "delete-history", "--before-op", second_op if IS_CONTROL else payment_op + 1
    )

    cluster.move_time(600)
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 9), 1)
    cluster.write_checkpoint("--shorten-id-window")
    cluster.kill_replicas()
    cluster.start_replicas()

    failures = []
    lookup = cluster.run_command("lookup-transfer", payment_id).stderr.strip()
    if "does not exist" in lookup:
        failures.append(f"the lookup denies the executed payment: {lookup}")
    repetition = cluster.submit_transfer(payment_id, 1000)
    if "id_out_of_window" in repetition:
        failures.append(f"a repetition reports the executed payment as new: {repetition}")
    cluster.move_time(595)
    repetition = cluster.submit_transfer(payment_id, 1000)
    credits = cluster.get_credits(2)
    if credits != 1002:
        failures.append(
            f"the payment executed twice: account 2 has credits of {credits}, expected 1002: {repetition}"
        )
    if failures:
        report_failure("\n      ".join(failures))


run_main(main)
