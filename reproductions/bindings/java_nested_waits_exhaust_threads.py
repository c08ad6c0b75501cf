"""The callbacks of 3,000 transfers each wait directly for a lookup, in a process that may have 1,024 threads.

It needs root, to run Java as a user of its own to which RLIMIT_NPROC applies. CONTROL=1 has 300 transfers in flight.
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


def check_futures():
    command = build_java_command("NestedCalls", "-XX:ActiveProcessorCount=4", "-Xlog:disable")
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
    with Cluster(BINARY_DIRECTORY / "fernhollow", 27240) as cluster:
        cluster.start_all()
        result = read_result(
            [*launcher, *command, cluster.config_path, "direct", 300 if IS_CONTROL else 3000, 10]
        )
    return result.startswith("every future completed"), result


run_check("a result or a VsrlogException for every future", check_futures)
