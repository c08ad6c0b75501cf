#!/usr/bin/env python3
"""A deleted transfer must never be reported as new, also if its id is above the id window.

1. All clocks, those of clients too, are a year ahead. A payment commits. The clocks are corrected with `reset-time`.
2. Another transfer commits, and `delete-history --before-op` deletes the payment.
3. Two days later the clocks are a year ahead again. A transfer moves the window, and a checkpoint frees the payment.
4. The clocks are corrected with `reset-time`, and the replicas restart. The payment is looked up and repeated.

Expected: the lookup says that the history is deleted, and the repetition yields `id_history_deleted`.
CONTROL=1 leaves the clocks correct in step 3.
"""

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main

DAY_S = 86_400


def main():
    cluster = Cluster(26005, "[storage]\nsegment_size_mib = 4")
    cluster.set_clock_offset(365 * DAY_S)
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    payment_id = compose_id(cluster.get_time_ms(), 7)
    cluster.commit_transfer(payment_id, 1000)
    cluster.move_time(0)
    cluster.run_checked(
        "delete-history",
        "--before-op",
        cluster.commit_transfer(compose_id(cluster.get_time_ms(), 8), 1),
    )

    cluster.move_time((2 if IS_CONTROL else 367) * DAY_S)
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 9), 1)
    cluster.write_checkpoint()
    cluster.move_time(2 * DAY_S)
    cluster.kill_replicas()
    cluster.start_replicas()

    repetition = cluster.submit_transfer(payment_id, 1000)
    lookup = cluster.run_command("lookup-transfer", payment_id).stderr.strip()
    if (
        "does not exist" in lookup
        or "id_out_of_window" in repetition
        or "committed at op" in repetition
    ):
        report_failure(
            f"the executed payment is reported as new\n      {lookup}\n      {repetition}"
        )


run_main(main)
