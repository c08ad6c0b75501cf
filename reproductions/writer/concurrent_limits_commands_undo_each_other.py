"""Two `fernhollow limits` commands that set different limits must both take effect.

1. `limits --reference-age 30days` and `limits --max-holds N` start at the same time, and both exit with 0.
2. `limits` is read. Up to 30 rounds.

Expected: both values are set. CONTROL=1 runs the commands one after the other.
"""

import json
import subprocess

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    for round_number in range(30):
        cluster.run_command("limits", "--reference-age=1h", "--max-holds=10")
        processes = []
        for option in ["--reference-age=30days", "--max-holds=1000"]:
            processes.append(
                subprocess.Popen(
                    [FERNHOLLOW, "limits", option],
                    env=cluster.get_environment(),
                    stdout=subprocess.DEVNULL,
                )
            )
            if IS_CONTROL:
                processes[-1].wait()
        exit_codes = [process.wait() for process in processes]
        limits = json.loads(cluster.run_command("limits", "--json").stdout)
        if exit_codes == [0, 0] and (limits["reference_age_s"], limits["max_holds"]) != (
            str(30 * 86400),
            "1000",
        ):
            return (
                False,
                f"round {round_number}: both commands exited with 0, and the limits are {limits}",
            )
    return True, "both limits were set in 30 rounds"


run_reproduction(check_behavior)
