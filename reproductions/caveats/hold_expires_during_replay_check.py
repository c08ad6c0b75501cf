"""A hold expires while the restarted replicas refuse all clients for their replay check.

absent_voter: all three are killed, and two restart. CONTROL=1 restarts all.
slow_checkpoint: the backups' disks delay a checkpoint that the primary has saved, before and after a kill of all.
CONTROL=1 ends that delay at the restart.
"""

import os
import threading
import time

from fixture import IS_CONTROL, Cluster, ProductFault, SetupError, check_cases, run_test, wait_until

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 3))


def check_hold(case):
    from vsrlog.ledger import (
        PENDING,
        POST_PENDING,
        WHOLE_AMOUNT,
        Account,
        LedgerClient,
        Transfer,
        TransferResult,
        generate_transfer_id,
    )

    cluster = Cluster(case, "fernhollow").create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica)
    cluster.wait_until_ready()
    time.sleep(2)
    client = LedgerClient.connect(cluster.config_path, timeout=60)
    client.create_accounts([Account(1, 1), Account(2, 1)])
    replicas = range(3)
    if case == "slow_checkpoint":
        # The fault must not block an earlier checkpoint, after which the primary would request no other.
        commit = cluster.get_status()["commit"]
        wait_until(
            lambda: min(map(cluster.get_checkpoint_op, replicas)) >= commit,
            30,
            "no idle checkpoint",
        )
        # The restart elects the next replica.
        owner = (cluster.find_primary() + int(os.environ.get("OWNER_OFFSET", 1))) % 3
        slow_replicas = [replica for replica in replicas if replica != owner]
        cluster.set_disk_fault(slow_replicas, "slow_chunks")
        previous_op = cluster.get_checkpoint_op(owner)
        client.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)])
        cluster.run_command("delete-history", "--before-op", 1)
        # A checkpoint without a digest is saved after a minute.
        wait_until(lambda: cluster.get_checkpoint_op(owner) > previous_op, 180, "no checkpoint")
    elif not IS_CONTROL:
        replicas = range(2)
    hold = Transfer(generate_transfer_id(), 1, 2, 50, 1, flags=PENDING, timeout_s=TIMEOUT_S)
    start_time = time.monotonic()
    assert not client.create_transfers([hold]).failures
    cluster.stop_replicas(range(3))
    service_s = time.monotonic() - start_time
    if IS_CONTROL:
        cluster.set_disk_fault(range(3), "")
    timer = threading.Timer(12, cluster.set_disk_fault, (range(3), ""))
    timer.start()
    for replica in replicas:
        cluster.start_with_faulty_disk(replica)
    restart_time = time.monotonic()
    client_mode = os.environ.get("CLIENT", "lookup")
    if client_mode == "new":
        client = LedgerClient.connect(cluster.config_path, timeout=60, connect_timeout=60)
    elif client_mode == "lookup":
        client.lookup_holds([hold.id])
    post = Transfer(
        generate_transfer_id(), 0, 0, WHOLE_AMOUNT, 0, flags=POST_PENDING, pending_id=hold.id
    )
    result = client.create_transfers([post]).results[0]
    restart_s = time.monotonic() - restart_time
    timer.cancel()
    if os.environ.get("VERBOSE"):
        for replica in replicas:
            print(
                *[line[11:200] for line in cluster.read_log(replica).splitlines()[-9:]],
                "",
                sep="\n",
            )
    client.close()
    cluster.delete_files()
    if service_s > TIMEOUT_S / 2:
        raise SetupError(f"trigger missed: the hold was {service_s:.1f} s old at the kill")
    message = f"after {service_s:.1f} s of service, the first request got {result.name} {restart_s:.1f} s after the restart"
    if result != TransferResult.OK:
        raise ProductFault(message)
    return message


run_test(
    lambda: check_cases(check_hold, ["absent_voter", "slow_checkpoint"]),
    f"a post of a hold with timeout_s={TIMEOUT_S}",
)
