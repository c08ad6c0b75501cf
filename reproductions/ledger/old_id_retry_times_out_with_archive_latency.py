#!/usr/bin/env python3
"""A repeated id of any age must get its first answer from an archive with the latency of an object store.

1. 600,000 transfers commit with ids that span 4 s, as at 150,000 transfers/s.
2. Two days pass, and the replicas leave those transfers to the archive. Each read of it takes 60 ms (by LD_PRELOAD).
3. `lookup_transfers` reads every 75th of the ids, to show that this fits the default timeout of 30 s.
4. `create_transfers` repeats the same 8,000 transfers, up to two times.

Expected: the repetition yields `exists` throughout. CONTROL=1 adds no latency.
Needs the Python packages `vsrlog` and `numpy`.
"""

import os
import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    compose_id,
    report_failure,
    report_setup_error,
    run_main,
)

try:
    import numpy as np

    import vsrlog
    from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient
except ImportError as error:
    report_setup_error(error)

LATENCY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>
/* Delays each opening of an object of the archive for reading by LATENCY_MS. */
int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    if (strstr(path, "/archive/") && (flags & O_ACCMODE) == O_RDONLY) usleep(1000 * LATENCY_MS);
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def main():
    cluster, rng = (
        Cluster(26190, "[storage]\nsegment_size_mib = 4", budget_mib=1),
        np.random.default_rng(1),
    )
    library, latency_ms = (
        f"{cluster.work_directory}/latency.so",
        0 if IS_CONTROL else int(os.environ.get("LATENCY_MS", 60)),
    )
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            f"-DLATENCY_MS={latency_ms}",
            "-o",
            library,
            "-x",
            "c",
            "-",
            "-ldl",
        ],
        input=LATENCY_SOURCE,
        text=True,
        check=True,
    )
    cluster.environment["LD_PRELOAD"] += f" {library}"
    cluster.set_clock_offset(-2 * 86_400)
    cluster.start_replicas()
    client = LedgerClient.connect(cluster.get_config_path())
    client.create_accounts([Account(account, 1) for account in range(1, 8001)])

    def commit_transfers(count):
        transfers = np.zeros(count, TRANSFER_DTYPE)
        transfers["id_high"] = (
            cluster.get_time_ms() + np.arange(count) // 150
        ) << 16 | rng.integers(0, 4096, count)
        transfers["id_low"], transfers["amount"], transfers["ledger"] = (
            rng.integers(0, 2**62, count),
            rng.integers(1, 10**6, count),
            1,
        )
        transfers["debit_account_id_low"], transfers["credit_account_id_low"] = (
            rng.integers(1, 4000, count),
            rng.integers(4000, 8000, count),
        )
        for start in range(0, count, 8000):
            assert not client.create_transfers(transfers[start : start + 8000]).failures
        return transfers

    batch = commit_transfers(600_000)[::75].copy()
    cluster.write_checkpoint()
    cluster.move_time(0)
    commit_transfers(1)
    cluster.write_checkpoint()
    cluster.move_time(30)
    cluster.write_checkpoint("--shorten-id-window")
    for _ in range(60):
        time.sleep(1)
        if all(
            cluster.get_metric(replica, "vsrlog_history_local_bytes") < 2**20
            for replica in range(3)
        ):
            break
    else:
        report_setup_error("the replicas have not freed the old transfers")
    time.sleep(2)
    # A restart empties the id cache, as 6 million later transfers would.
    cluster.kill_replicas()
    cluster.start_replicas()

    start_time = time.monotonic()
    states = client.lookup_transfers(
        [compose_id(0, int(it["id_high"]) << 64 | int(it["id_low"])) for it in batch]
    ).results
    assert all(state.presence == 1 for state in states)
    print(f"lookup_transfers found the 8,000 ids in {time.monotonic() - start_time:.1f} s")
    for attempt in range(2):
        try:
            assert set(client.create_transfers(batch).data) == {3}
            return
        except vsrlog.Error as error:
            print(f"attempt {attempt + 1}: {error}")
    report_failure("no repetition got its first answer")


run_main(main)
