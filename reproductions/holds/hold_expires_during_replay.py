"""The time in which a restarted primary loads its checkpoint and replays its log counts toward a hold's timeout.

All replicas are killed and restarted with a large ledger, and confined to one core as on a small machine.
CONTROL=1 uses a small ledger.
"""

import os
import time

from holds_support import (
    IS_CONTROL,
    Cluster,
    connect_client,
    report_failure,
    report_setup_error,
    run_reproduction,
)

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 3))
BATCH_COUNT = 1 if IS_CONTROL else int(os.environ.get("BATCH_COUNT", 450))


def main():
    import numpy

    from vsrlog.ledger import (
        ACCOUNT_DTYPE,
        PENDING,
        POST_PENDING,
        TRANSFER_DTYPE,
        WHOLE_AMOUNT,
        Transfer,
        TransferResult,
        assign_transfer_ids,
        generate_transfer_id,
    )

    cluster = Cluster(7400)
    cluster.start_replicas()
    client = connect_client(cluster, timeout=60)
    accounts = numpy.zeros(8000, ACCOUNT_DTYPE)
    accounts["ledger"] = 1
    for index in range(BATCH_COUNT):
        accounts["id_low"] = numpy.arange(1, 8001) + 8000 * index
        client.create_accounts(accounts)
    transfers, generator = numpy.zeros(8000, TRANSFER_DTYPE), numpy.random.default_rng(1)
    transfers["ledger"] = transfers["amount"] = 1
    for _ in range(BATCH_COUNT):
        for name in ("debit_account_id_low", "credit_account_id_low"):
            transfers[name] = generator.integers(1, 8000 * BATCH_COUNT, 8000)
        assign_transfer_ids(transfers)
        client.create_transfers(transfers)
    hold = Transfer(generate_transfer_id(), 1, 2, 50, 1, flags=PENDING, timeout_s=TIMEOUT_S)
    start_time = time.monotonic()
    assert not client.create_transfers([hold]).failures
    cluster.kill_replicas()
    service_s = time.monotonic() - start_time
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {sorted(cores)[os.urandom(1)[0] % len(cores)]})
    for replica in range(3):
        cluster.start_replica(replica)
    os.sched_setaffinity(0, cores)
    restart_time = time.monotonic()
    # The post is pending for the whole restart, so it is the first request that the cluster can serve.
    post = Transfer(
        generate_transfer_id(), 0, 0, WHOLE_AMOUNT, 0, flags=POST_PENDING, pending_id=hold.id
    )
    result = client.create_transfers([post]).results[0]
    restart_s = time.monotonic() - restart_time
    if os.environ.get("VERBOSE"):
        for replica in range(3):
            print("\n".join(line[11:200] for line in cluster.read_log(replica).splitlines()[-12:]))
    if service_s > TIMEOUT_S / 2:
        report_setup_error(f"the hold was {service_s:.1f} s old at the kill")
    message = f"expected that a hold with timeout_s={TIMEOUT_S} can be posted after {service_s:.1f} s of service; the first request after the restart was answered after {restart_s:.1f} s with {result.name}"
    if result != TransferResult.OK:
        report_failure(message)
    return message


run_reproduction(main)
