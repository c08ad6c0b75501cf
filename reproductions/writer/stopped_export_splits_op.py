"""The output of `export --follow` must end with a whole op when a stop signal ends the command.

Three ops have 8,000 transfers each. `export --follow` writes to a pipe whose reader is 2 s late, and gets SIGTERM meanwhile.
Expected: a multiple of 8,000 whole lines, so that `--from-op` after the last op continues it. CONTROL=1 reads before the signal.
"""

import subprocess
import time

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    client = LedgerClient.connect(cluster.config_path)
    client.create_accounts([Account(1, 1), Account(2, 1)])
    for _ in range(3):
        client.create_transfers(
            [Transfer(generate_transfer_id(), 1, 2, 1234567, 1) for _ in range(8000)]
        )
    process = subprocess.Popen(
        [FERNHOLLOW, "export", "--follow"], env=cluster.get_environment(), stdout=subprocess.PIPE
    )
    output = b"".join(process.stdout.readline() for _ in range(24000 if IS_CONTROL else 1))
    time.sleep(2)
    process.terminate()
    time.sleep(0.2)
    output += process.stdout.read()
    line_count = output.count(b"\n")
    return line_count % 8000 == 0 and output.endswith(
        b"\n"
    ), f"{line_count} lines, and the output ends with {output[-40:]}"


run_reproduction(check_behavior)
