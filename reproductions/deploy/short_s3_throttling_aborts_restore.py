"""`restore` must outlast one second in which S3 answers 503 SlowDown.

Steps: back up 60 MB of records to a local S3 server, and restore them. From the first read of the history on, the server
answers every request with 503 for 1 s.

Expected: the restore succeeds. CONTROL=1 sends no 503. Requires root.
"""

import os
import time

import support
from s3_server import S3Server


def run_scenario():
    support.mount_memory_file_system(1500)
    support.install_hosts_file("local")
    server = S3Server(9000)
    cluster = support.Cluster("--replica-count", 1, toml="[storage]\ncheckpoint_interval_mib = 16")
    cluster.start_replicas([0])
    cluster.run_command(
        "append", stdin="".join(os.urandom(50_000).hex() + "\n" for _ in range(600))
    )
    support.wait_until(
        lambda: "the history has" in cluster.run_command("status").text, 30, "no checkpoint"
    )
    cluster.run_command("backup", "create", server.get_url("backups"), "--replica", 0)
    rejection_times = []

    def throttle_call(method, key, execute_call):
        is_throttled = (
            time.monotonic() < rejection_times[0] + 1 if rejection_times else "/history/" in key
        )
        if not is_throttled or support.IS_CONTROL:
            return execute_call()
        rejection_times.append(time.monotonic())
        return 503, {}, b"<Error><Code>SlowDown</Code></Error>"

    server.intercept_call = throttle_call
    output_directory = support.join_path("restored")
    result = support.run_program(
        "vsrlog", "restore", server.get_url("backups"), output_directory, check=False, echo=True
    )
    if result.returncode != 0:
        duration_s = rejection_times[-1] - rejection_times[0]
        raise support.ProductFault(
            f"restore failed after {duration_s:.2f} s of 503; its directory exists: {os.path.exists(output_directory)}"
        )


support.run_test(run_scenario)
