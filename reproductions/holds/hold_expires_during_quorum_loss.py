"""A hold expires during an outage in which the primary keeps running without a quorum.

Two of three replicas are killed for longer than the hold's timeout, while another client keeps submitting transfers, none
of which commits. With CONTROL=1 the primary is killed too. REPLICA_COUNT=6 kills the two zones without the primary.
"""

import os
import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    connect_client,
    report_failure,
    report_setup_error,
    run_reproduction,
)

TIMEOUT_S, OUTAGE_S = 12, 15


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

    replica_count = int(os.environ.get("REPLICA_COUNT", 3))
    cluster = Cluster(7400, STORAGE_SETTINGS, replica_count=replica_count)
    cluster.start_replicas()
    client, load_client = connect_client(cluster), connect_client(cluster, timeout=0.5)
    client.create_accounts([Account(account_id, 1) for account_id in (1, 2, 3, 4)])
    load_client.with_timeout(30).create_transfers([Transfer(generate_transfer_id(), 3, 4, 1, 1)])
    time.sleep(2)
    hold = Transfer(generate_transfer_id(), 1, 2, 50, 1, flags=PENDING, timeout_s=TIMEOUT_S)
    start_time = time.monotonic()
    assert not client.create_transfers([hold]).failures
    primary = next(
        replica for replica in range(replica_count) if cluster.get_metric(replica, "vsrlog_primary")
    )
    killed_replicas = [
        replica for replica in range(replica_count) if IS_CONTROL or replica % 3 != primary % 3
    ]
    for replica in killed_replicas:
        cluster.kill_replica(replica)
    outage_end_time = time.monotonic() + OUTAGE_S
    while time.monotonic() < outage_end_time:
        try:
            load_client.create_transfers([Transfer(generate_transfer_id(), 3, 4, 1, 1)])
            report_setup_error("a transfer committed without a quorum")
        except vsrlog.Error:
            time.sleep(0.05)
    # One zone returns later, so the next view includes the log of the former primary.
    late_replicas = [replica for replica in killed_replicas if replica % 3 == (primary + 2) % 3]
    for replica in set(killed_replicas) - set(late_replicas):
        cluster.start_replica(replica)
    time.sleep(1)
    for replica in late_replicas:
        cluster.start_replica(replica)
    cluster.wait_until_ready()
    post = Transfer(
        generate_transfer_id(), 0, 0, WHOLE_AMOUNT, 0, flags=POST_PENDING, pending_id=hold.id
    )
    result = client.create_transfers([post]).results[0]
    service_s = time.monotonic() - start_time - OUTAGE_S
    if service_s > TIMEOUT_S / 2:
        report_setup_error(f"trigger missed: the restart took {service_s:.1f} s")
    message = (
        f"expected that a hold with timeout_s={TIMEOUT_S} can be posted after at most {service_s:.1f} s of service and an outage of "
        f"{OUTAGE_S} s; the post got {result.name}, and expired_hold_count is {client.get_table_usage().expired_hold_count}"
    )
    if result != TransferResult.OK:
        report_failure(message)
    return message


run_reproduction(main)
