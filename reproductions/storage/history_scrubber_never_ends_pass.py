"""The scrubber must find damage in old history also while the history grows faster than it reads.

Steps, with three replicas of the plain log. All rates are 1/8 of real ones: `scrub_bytes_per_s` is
512 KiB, and `scrub_interval_ms` is 1,000.
1. Append 1 MiB/s (0.25 MiB/s with CONTROL=1) for the whole run.
2. After 10 s, overwrite one block of the first segment of replica 1's history.
Expected: replica 1 repairs the block within 120 s, in which the scrubber can read the history that
existed at the time of the damage six times.
"""

import signal
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test

SETTINGS = "[storage]\ncheckpoint_interval_mib = 1\n[protocol]\nscrub_bytes_per_s = 524288\nscrub_interval_ms = 1000"


def check_scrubber():
    with Cluster("vsrlog", 3, 24150, disk_mib=400, settings=SETTINGS) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        path, start_time = (
            f"{cluster.get_data_directory(1)}/history/000000000/000000000000",
            time.monotonic(),
        )
        for second in range(130):
            exit_code, output = cluster.append_records(0.25 if IS_CONTROL else 1)
            assert exit_code == 0, output
            time.sleep(max(0, start_time + second + 1 - time.monotonic()))
            if second == 10:
                original = open(path, "rb").read()
                with open(path, "r+b") as file:
                    file.write(bytes(4096))
            elif second > 10 and open(path, "rb").read() == original:
                return log_message(f"repaired after {second - 10} s")
        cluster.kill_replicas([1], signal.SIGTERM)
        raise ProductFault(
            "not repaired after 120 s; verify: "
            + cluster.run_command("verify", "--replica", 1)[1].split("\n")[-1]
        )


run_test(check_scrubber)
