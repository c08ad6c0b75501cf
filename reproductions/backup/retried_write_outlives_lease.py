"""A `backup create` that has lost its lease must not change the backups when its retries succeed.

1. Writer A reaches the S3 server through a second port, which resets every connection from A's write of
   `cluster.toml` on (MODE=config, the default), or from its first write of a segment on (MODE=segment).
2. The operator changes a setting and trims all records. Writer B takes the lease over after 30 s, adds a
   backup and prunes the older ones.
3. A's port works again. With CONTROL=1, A is killed first.

Expected: `backup verify` succeeds, and no object has a trimmed record.
"""

import os
import re
import subprocess
import threading
import time

from s3_server import S3Server
from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    get_base_port,
    processes,
    run_program,
    run_test,
)

TRIGGER_KEY = "/history/0" if os.environ.get("MODE") == "segment" else "/cluster.toml"
MARKER = "trimmed-record"


def test():
    port = get_base_port(23240)
    server, faulty_server = S3Server(port + 5), S3Server(port + 6)
    faulty_server.objects, faulty_server.lock = server.objects, server.lock
    settings = "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1"
    cluster = Cluster("cluster").create(1, port, toml=settings).start_replicas([0])
    backups = server.get_url("backups")
    cluster.append_records(["first"])
    cluster.run_command("backup", "create", backups, "--replica", 0)
    cluster.append_records([f"{MARKER}-{os.urandom(2500).hex()}" for _ in range(600)])
    time.sleep(2)
    outage_started, outage_ended = threading.Event(), threading.Event()

    def intercept_call(method, key, execute_call):
        if method == "PUT" and TRIGGER_KEY in key:
            outage_started.set()
        if outage_started.is_set() and not outage_ended.is_set():
            raise ConnectionResetError
        return execute_call()

    def list_keys_with_marker():
        return [key for key, content in server.objects.items() if MARKER.encode() in content]

    faulty_server.intercept_call = intercept_call
    arguments = ["backup", "create", faulty_server.get_url("backups"), "--replica", "0"]
    writer = subprocess.Popen([f"{BINARY_DIRECTORY}/vsrlog", *arguments, "-c", cluster.directory])
    processes.append(writer)
    if not outage_started.wait(30):
        raise SetupError(f"writer A wrote no key with {TRIGGER_KEY}")
    with open(cluster.config_path, "a") as file:
        file.write("log_retention_mib = 77\n")
    last_op = re.match(r"\d+", cluster.append_records(["last"]))[0]
    cluster.run_command("trim", "--before-op", last_op, echo=True)
    time.sleep(2)
    cluster.run_command("backup", "create", backups, "--replica", 0, echo=True)
    run_program("vsrlog", "backup", "prune", backups, "--keep", 1, echo=True)
    run_program("vsrlog", "backup", "verify", backups)
    if keys := list_keys_with_marker():
        raise SetupError(f"the prune kept {keys}")
    if IS_CONTROL:
        writer.kill()
    outage_ended.set()
    writer.wait(120)
    result = run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
    if (keys := list_keys_with_marker()) or result.returncode:
        raise ProductFault(
            f"verify exited with {result.returncode}, and these objects have trimmed records: {keys}"
        )


run_test(test)
