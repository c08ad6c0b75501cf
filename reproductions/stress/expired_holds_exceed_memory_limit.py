"""A ledger replica that is sized as docs/ledger.md and docs/payments.md say must stay within its memory limit.

Steps:
1. Start one replica with `memory_limit_mib = 2048`. A monitor sends SIGKILL, as the OOM killer would, once the anonymous resident
   memory exceeds that limit by 5%.
2. Create 100,000 accounts and up to 3.6 million holds with one deadline. The manual asks for 1,839 MiB for those.
3. Wait until the holds have expired, and submit 12 million plain transfers.
4. Restart the replica after each kill, as a supervisor does.

Expected: no kill. Holds may be refused with `memory_limit_reached`. With CONTROL=1 the holds have no timeout.
"""

import time

from stress_support import (
    BATCH_SIZE,
    IS_CONTROL,
    Cluster,
    MemoryMonitor,
    ProductFault,
    build_transfers,
    create_accounts,
    get_parameter,
    log_message,
    run_test,
    submit_batches,
    wait_until,
)

import vsrlog
from vsrlog import ledger

LIMIT_MIB, ACCOUNT_COUNT = get_parameter("LIMIT_MIB", 2048), 100_000
HOLD_COUNT, REPLICA_COUNT = get_parameter("HOLD_COUNT", 3_600_000), get_parameter("REPLICAS", 1)


def check_memory():
    with Cluster(
        "fernhollow",
        REPLICA_COUNT,
        7400,
        disk_mib=8000,
        settings=f"[storage]\nmemory_limit_mib = {LIMIT_MIB}",
    ) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        monitor, client = MemoryMonitor(cluster, LIMIT_MIB * 1.05), cluster.connect_client()
        create_accounts(client, ACCOUNT_COUNT)
        deadline = time.time() + get_parameter("DEADLINE_S", 25)

        def build_holds():
            timeout_s = 0 if IS_CONTROL else max(1, int(deadline - time.time()))
            return build_transfers(ACCOUNT_COUNT, flags=ledger.PENDING, timeout_s=timeout_s)

        def has_exited():
            return any(process.poll() is not None for process in cluster.processes.values())

        log_message(
            "holds:",
            *submit_batches(client, build_holds, HOLD_COUNT // BATCH_SIZE, 2),
            "peak MiB:",
            dict(monitor.peaks),
        )
        try:
            wait_until(
                lambda: IS_CONTROL or client.with_timeout(10).get_table_usage().hold_count == 0, 120
            )
            log_message("before the plain transfers, peak MiB:", dict(monitor.peaks))
            log_message(
                "plain transfers:",
                *submit_batches(
                    client.with_timeout(10), lambda: build_transfers(ACCOUNT_COUNT), 1500, 2
                ),
            )
        except vsrlog.Error:
            if not has_exited():
                raise
        peak_mib = max(monitor.take_peaks().values())
        if not has_exited():
            return log_message(f"expected at most {LIMIT_MIB} MiB, and the peak was {peak_mib} MiB")
        kill_count = 0
        while kill_count < 2 and has_exited():
            cluster.start_replicas(
                [
                    replica
                    for replica, process in cluster.processes.items()
                    if process.poll() is not None
                ]
            )
            kill_count += wait_until(has_exited, 30)
            log_message("restart without load, peak MiB:", monitor.take_peaks())
        raise ProductFault(
            f"expected at most {LIMIT_MIB} MiB, but a replica was killed at {peak_mib} MiB, and again in {kill_count} restarts"
        )


run_test(check_memory)
