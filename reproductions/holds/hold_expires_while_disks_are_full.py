"""A hold expires while the cluster refuses every write because its disks are full.

A file of another program fills each data disk for longer than the hold's timeout. CONTROL=1 kills the replicas for that time instead.
"""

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

TIMEOUT_S, OUTAGE_S = 40, 42
ATTEMPT_COUNT = 10


def check_hold():
    """Returns None if a view change has ended the outage, which also protects the hold."""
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

    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.mount_data_directories(250)
    cluster.start_replicas()
    client = connect_client(cluster)
    client.create_accounts([Account(account_id, 1) for account_id in (1, 2, 3, 4)])
    hold = Transfer(generate_transfer_id(), 1, 2, 50, 1, flags=PENDING, timeout_s=TIMEOUT_S)
    start_time = time.monotonic()
    assert not client.create_transfers([hold]).failures
    post = Transfer(
        generate_transfer_id(), 0, 0, WHOLE_AMOUNT, 0, flags=POST_PENDING, pending_id=hold.id
    )
    if IS_CONTROL:
        cluster.kill_replicas()
        time.sleep(OUTAGE_S)
        outage_s = OUTAGE_S
        cluster.start_replicas()
    else:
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
    has_view_changed = not IS_CONTROL and view != cluster.get_metric(0, "vsrlog_view")
    cluster.kill_replicas()
    if service_s > TIMEOUT_S - 4:
        report_setup_error(f"trigger missed: the service time was {service_s:.1f} s")
    message = f"expected that a hold with timeout_s={TIMEOUT_S} can be posted after at most {service_s:.1f} s of service and {outage_s:.0f} s without any write; the post got {result.name}"
    if result != TransferResult.OK:
        report_failure(message)
    return None if has_view_changed else message


def main():
    # A primary hands over if it is the last to get space.
    for _ in range(ATTEMPT_COUNT):
        if message := check_hold():
            return message
    report_setup_error(f"a view change has ended each of {ATTEMPT_COUNT} outages")


run_reproduction(main)
