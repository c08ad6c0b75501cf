#!/usr/bin/env python3
"""`transfer` must give the `--id` that repeats it safely whenever its outcome is unknown, also after Ctrl-C.

1. `transfer` runs 100 times without `--id`, each time with another amount.
2. Each run gets SIGINT, at times that cover the duration of the command.

Expected: the output of each run whose transfer is in the export has that transfer's id. CONTROL=1 sends no signal.
"""

import json
import signal
import subprocess
import time
import uuid

from cluster_support import IS_CONTROL, Cluster, report_failure, run_main

RUN_COUNT = 100


def main():
    cluster = Cluster(26050, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    start_time = time.monotonic()
    for account in range(1, 11):
        cluster.run_checked("create-account", account)
    duration_s, outputs = (time.monotonic() - start_time) / 10, {}
    for amount in range(1, RUN_COUNT + 1):
        process = subprocess.Popen(
            [cluster.binary, "transfer", "--from", "1", "--to", "2", "--amount", str(amount)],
            env=cluster.get_environment("commands"),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        if not IS_CONTROL:
            time.sleep(1.2 * duration_s * amount / RUN_COUNT)
            process.send_signal(signal.SIGINT)
        outputs[amount] = process.communicate(timeout=60)[0]
    rows = [json.loads(line) for line in cluster.run_checked("export").splitlines()]
    unreported_rows = [
        row for row in rows if str(uuid.UUID(int=int(row["id"]))) not in outputs[row["amount"]]
    ]
    if unreported_rows:
        report_failure(
            f"{len(unreported_rows)} interrupted commands moved money without printing the id; "
            f"the output of the first is {outputs[unreported_rows[0]['amount']]!r}"
        )


run_main(main)
