#!/usr/bin/env python3
"""An operator's call that fails with `NotExecuted`, "the call had no effect", must have no effect.


1. Start three replicas, and run `member demote 2 --timeout-ms 700`.
2. While it runs, pause the replicas until it has exited. The delay of the pause is searched in up to 40
   attempts. CONTROL=1 pauses them before the command starts.
3. Resume the replicas, and read the membership.

Expected: if the error says that the call had no effect, replica 2 is still a voter.
"""

import json
import random
import signal
import subprocess
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

FLAGS = ["--allow-single-point-of-failure", "--allow-fewer-copies"]


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24560) as cluster:
        cluster.start_all()
        delay_s = 0.02
        for attempt in range(5 if IS_CONTROL else 40):
            if IS_CONTROL:
                cluster.signal_all(signal.SIGSTOP)
            command = [cluster.binary, "member", "demote", "2", "--timeout-ms", "700", *FLAGS]
            process = subprocess.Popen(
                command,
                env=cluster.environment,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            time.sleep(delay_s)
            cluster.signal_all(signal.SIGSTOP)
            output = process.communicate(timeout=60)[0].strip()
            cluster.signal_all(signal.SIGCONT)
            time.sleep(0.5)
            cluster.wait_until_ready()
            role = json.loads(cluster.run_command("status", "--json").stdout)["replicas"][2][
                "member_role"
            ]
            is_demoted = role.lower() == "standby"
            if is_demoted and "no effect" in output:
                return f"attempt {attempt + 1} printed {output!r}, and replica 2 is now a standby"
            if is_demoted:
                cluster.run_command("member", "promote", 2, *FLAGS)
            delay_s *= random.uniform(0.6, 0.9) if is_demoted else random.uniform(1.1, 1.5)
            delay_s = min(delay_s, 1)


run_reproduction(find_fault)
