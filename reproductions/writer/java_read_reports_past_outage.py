"""A Java read on a healthy cluster must not fail at once with the timeout of an earlier outage.

`nextBatch(500 ms)` returns empty. The replicas pause for 5 s, recover, and commit a record. `nextBatch()` is called.
Needs BINDINGS_PREFIX. CONTROL=1 omits the pause.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from log_cluster import IS_CONTROL, Cluster, SetupError, create_work_directory, run_reproduction


def check_behavior():
    cluster = Cluster.create_cluster(7400)
    cluster.start_replicas()
    jar, source = (
        Path(os.environ["BINDINGS_PREFIX"], "share/java/vsrlog.jar"),
        Path(__file__).with_name("StaleTimeout.java"),
    )
    command = [
        "java",
        "-XX:-UsePerfData",
        f"-Djava.io.tmpdir={create_work_directory()}",
        "-cp",
        jar,
        source,
        cluster.config_path,
    ]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if process.stdout.readline() != "waited\n":
        raise SetupError("the program has not started")
    for signal_number in [] if IS_CONTROL else [signal.SIGSTOP, signal.SIGCONT]:
        for replica in cluster.processes.values():
            replica.send_signal(signal_number)
        time.sleep(5)
    cluster.run_command("append", "record")
    result = process.communicate("\n", timeout=60)[0].strip()
    return result == "records 1", result


run_reproduction(check_behavior)
