"""A producer keeps 5,000 appends in flight, whose short callbacks share one lock, in a process that may have 1,024 threads.
Further threads cannot speed those callbacks up, and the application must still be able to start a thread.

It needs root, to run Java as a user of its own to which RLIMIT_NPROC applies. CONTROL=1 has 50 appends in flight.
"""

import random
import subprocess
from pathlib import Path

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    build_java_command,
    read_result,
    run_check,
)


def check_threads():
    command = build_java_command("LockedCallbacks", "-XX:ActiveProcessorCount=4", "-Xlog:disable")
    class_directory = Path(command[-2].split(":")[-1])
    user_id = random.randrange(200_000, 1_000_000)
    subprocess.run(["chown", "-R", str(user_id), class_directory], check=True)
    capability = "+dac_read_search"
    launcher = [
        "prlimit",
        "--nproc=1024",
        "setpriv",
        f"--reuid={user_id}",
        f"--inh-caps={capability}",
        f"--ambient-caps={capability}",
    ]
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27260, replica_count=1) as cluster:
        cluster.start_all()
        result = read_result([*launcher, *command, cluster.config_path, 50 if IS_CONTROL else 5000])
    return result.startswith("a new thread started"), result


run_check("that the application can start a thread", check_threads)
