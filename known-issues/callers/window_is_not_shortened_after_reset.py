"""`--shorten-id-window` has no effect if the deleted ids returned to the window at a
`reset-time`.
"""

from cluster_support import IS_CONTROL, Cluster, report_failure, run_main

from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id


def main():
    cluster = Cluster(24330, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    with LedgerClient.connect(cluster.get_config_path()) as ledger:
        ledger.create_accounts([Account(1, 1), Account(2, 1)])
        for _ in range(20):
            transfers = [Transfer(generate_transfer_id(), 1, 2, 1, 1) for _ in range(8000)]
            ledger.create_transfers(transfers)
    cluster.write_checkpoint()
    if not IS_CONTROL:
        cluster.move_time(2 * 86_400)
        cluster.submit_transfer(generate_transfer_id(), 1)
    cluster.move_time(3600)
    # A repetition moves the window back, and decides no new id.
    cluster.submit_transfer(transfers[0].id, 1)
    last_op = cluster.get_metric(0, "vsrlog_commit_op")
    cluster.run_checked("delete-history", "--before-op", last_op, "--shorten-id-window")
    output = cluster.submit_transfer(transfers[0].id, 1)
    if "id_history_deleted" not in output:
        report_failure(f"a deleted id that is an hour old is still in the window: {output}")


run_main(main)
