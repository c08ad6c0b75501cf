"""`fernhollow limits` must not say "the call had no effect" after it has changed the limits.

1. `limits --reference-age 1s` runs on a slow link (strace delays each of its sends by 30 ms).
2. As soon as another client sees the new limit, and the reply has been sent, all replicas pause until the command ends.

Expected: success, or an error that does not deny the effect. CONTROL=1 does not pause the replicas.
"""

import signal
import subprocess
import time

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

from vsrlog.ledger import LedgerClient


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    client = LedgerClient.connect(cluster.config_path)
    for age_s in range(1, 6):
        strace = [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-e",
            "trace=sendmsg,sendmmsg",
            "-e",
            "inject=sendmsg,sendmmsg:delay_enter=30000",
        ]
        command = [*strace, FERNHOLLOW, "limits", f"--reference-age={age_s}s", "--timeout-ms=3000"]
        process = subprocess.Popen(
            command,
            env=cluster.get_environment(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        while client.get_table_usage().limits.reference_age_s != age_s and process.poll() is None:
            pass
        time.sleep(0.005)
        for replica in [] if IS_CONTROL else cluster.processes.values():
            replica.send_signal(signal.SIGSTOP)
        message = process.communicate()[1].strip()
        for replica in cluster.processes.values():
            replica.send_signal(signal.SIGCONT)
        cluster.wait_until_serving()
        if "had no effect" in message and client.get_table_usage().limits.reference_age_s == age_s:
            return False, f"the reference age is now {age_s} s, and the command printed {message!r}"
    return True, "no command denied its effect"


run_reproduction(check_behavior)
