"""`restore`, `backup verify` and `backup create` must outlast a short fault of the object store.

From a command's first request for a segment of the history on, a local S3 server has one of these faults:
- `error`: it answers 500 for 3 s.
- `reset`: it closes each connection without an answer for 3 s.
- `stall`: it never answers that one request, and answers all others. Only `restore` gets this fault.

Expected: all commands succeed. CONTROL=1 causes no fault. Requires root.
"""

import os
import threading
import time

import support
from s3_server import S3Server

FAULT_DURATION_S = 3


def create_interceptor(fault, fault_times):
    def intercept_call(method, key, execute_call):
        if not fault_times and "/history/" in key:
            fault_times.append(time.monotonic())
            if fault == "stall":
                threading.Event().wait()
        is_failing = fault_times and time.monotonic() < fault_times[0] + FAULT_DURATION_S
        if is_failing and fault == "reset":
            raise ConnectionResetError
        return (500, {}, b"") if is_failing and fault == "error" else execute_call()

    return intercept_call


def run_scenario():
    support.mount_memory_file_system(1500)
    support.install_hosts_file("local")
    server = S3Server(9000)
    cluster = support.Cluster("--replica-count", 1, toml="[storage]\ncheckpoint_interval_mib = 16")
    cluster.start_replicas([0])
    cluster.run_command(
        "append", stdin="".join(os.urandom(50_000).hex() + "\n" for _ in range(400))
    )
    support.wait_until(
        lambda: "the history has" in cluster.run_command("status").text, 30, "no checkpoint"
    )
    location = server.get_url("backups")
    cluster.run_command("backup", "create", location, "--replica", 0)
    for fault in ["none"] if support.IS_CONTROL else ["error", "reset", "stall"]:
        commands = [
            ["restore", location, support.join_path(f"restored-{fault}")],
            ["backup", "verify", location],
            [
                "backup",
                "create",
                server.get_url(fault),
                "--replica",
                0,
                "--config",
                cluster.directory,
            ],
        ]
        for arguments in commands[:1] if fault == "stall" else commands:
            fault_times = []
            server.intercept_call = create_interceptor(fault, fault_times)
            result = support.run_program("vsrlog", *arguments, check=False, echo=True)
            if not fault_times:
                raise support.SetupError(f"{arguments[:2]} requested no segment of the history")
            if result.returncode != 0:
                raise support.ProductFault(f"{arguments[:2]} failed under the fault {fault!r}")


support.run_test(run_scenario)
