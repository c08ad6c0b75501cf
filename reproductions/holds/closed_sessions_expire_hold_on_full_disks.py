"""A hold expires while the disks are full, if other entries commit more often than once a second.

A file of another program fills each data disk for longer than the hold's timeout. Meanwhile idle clients close their
sessions, three a second, as those of an application that gives up do. CONTROL=1 leaves them open.
"""

import threading
import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    connect_client,
    free_disks,
    keep_disks_full,
    report_failure,
    report_setup_error,
    run_reproduction,
)

TIMEOUT_S, OUTAGE_S = 30, 34


def close_clients(clients):
    for client in clients:
        client.close()
        time.sleep(1 / 3)


def main():
    import vsrlog
    from vsrlog.ledger import (
        PENDING,
        POST_PENDING,
        WHOLE_AMOUNT,
        Account,
        Transfer,
        TransferResult,
        generate_transfer_id,
    )

    cluster = Cluster(7400, STORAGE_SETTINGS, replica_count=1)
    cluster.mount_data_directories(100)
    cluster.start_replicas()
    client = connect_client(cluster)
    client.create_accounts([Account(account_id, 1) for account_id in (1, 2, 3, 4)])
    idle_clients = [connect_client(cluster) for _ in range(3 * OUTAGE_S + 40)]
    for idle_client in idle_clients:
        idle_client.create_accounts([Account(1, 1)])
    hold = Transfer(generate_transfer_id(), 1, 2, 50, 1, flags=PENDING, timeout_s=TIMEOUT_S)
    start_time = time.monotonic()
    assert not client.create_transfers([hold]).failures
    post = Transfer(
        generate_transfer_id(), 0, 0, WHOLE_AMOUNT, 0, flags=POST_PENDING, pending_id=hold.id
    )
    if not IS_CONTROL:
        threading.Thread(target=close_clients, args=[idle_clients], daemon=True).start()
    outage_s = keep_disks_full(cluster, client, OUTAGE_S)
    view = cluster.get_metric(0, "vsrlog_view")
    free_disks(cluster)
    for _ in range(200):
        try:
            result = client.create_transfers([post]).results[0]
            break
        except vsrlog.Error:
            time.sleep(0.05)
    else:
        report_failure("200 posts have failed after the outage")
    service_s = time.monotonic() - start_time - outage_s
    if service_s > TIMEOUT_S - 4:
        report_setup_error(f"trigger missed: the service time was {service_s:.1f} s")
    message = f"expected that a hold with timeout_s={TIMEOUT_S} can be posted after at most {service_s:.1f} s of service and {outage_s:.0f} s without any write; the post got {result.name}"
    if result != TransferResult.OK:
        report_failure(message)
    if view != cluster.get_metric(0, "vsrlog_view"):
        report_setup_error("trigger missed: a view change has ended the outage")
    return message


run_reproduction(main)
