#!/usr/bin/env python3
"""An idle client must renew its session without an error, also after its machine was suspended. Requires cc and x86-64.

1. Three replicas start with `session_timeout_ms = 4000`, which only shortens the test.
2. `append` reads its standard input, and appends "first".
3. The process is suspended for 15 s. As in a suspension of Linux, its CLOCK_MONOTONIC omits that time, and
   CLOCK_BOOTTIME and CLOCK_REALTIME include it.
4. It gets the line "second".

Expected: it exits with 0, and the log has both records.
CONTROL=1 only stops the process, and leaves CLOCK_MONOTONIC as it is.
"""

import os
import signal
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    join_path,
    processes,
    run_test,
    wait_until,
)

CLOCK_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "suspend_clock.c")


def test():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", join_path("clock.so"), CLOCK_SOURCE, "-ldl"], check=True
    )
    cluster = (
        Cluster("cluster")
        .create(3, get_base_port(26950), toml="[protocol]\nsession_timeout_ms = 4000")
        .start_replicas(range(3))
    )
    environment = {
        **os.environ,
        "LD_PRELOAD": join_path("clock.so"),
        "CLOCK_OFFSET_FILE": join_path("offset"),
    }
    command = [os.path.join(BINARY_DIRECTORY, "vsrlog"), "append", "--config", cluster.directory]
    processes.append(
        append := subprocess.Popen(
            command,
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    )
    print("first", file=append.stdin, flush=True)
    wait_until(
        lambda: cluster.read_records()[0] == ["first"], 20, "the first record is not in the log"
    )
    append.send_signal(signal.SIGSTOP)
    time.sleep(15.1)
    with open(join_path("offset"), "w") as file:
        file.truncate(0 if IS_CONTROL else 15)
    append.send_signal(signal.SIGCONT)
    output = append.communicate("second\n", timeout=60)[0].strip()
    if append.returncode != 0 or cluster.read_records()[0] != ["first", "second"]:
        raise ProductFault(f"append exited with {append.returncode}: {output}")


run_test(test)
