"""A `backup create` that has lost its lease must not undo the backup of its successor.

All settings are the defaults.

1. `backup create` on an S3 server gets SIGSTOP while it waits for the reply to its last renewal of the lease.
   With CONTROL=1 it is paused while it waits for the upload of a piece of log.
2. The cluster gets another record, and a second `backup create` takes over after 30 s, and succeeds.
3. The first process continues.

Expected: `restore` gives both records.
"""

import os
import signal
import subprocess
import time

from s3_server import S3Server
from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    processes,
    run_program,
    run_test,
    wait_until,
)


def test():
    port = get_base_port(27160)
    server, written_keys, paused_keys = S3Server(port + 5), [], []
    cluster, backups = (
        Cluster("cluster").create(3, port).start_replicas(range(3)),
        server.get_url("backups"),
    )
    cluster.append_records(["first"])

    def pause_writer(method, key, execute_call):
        if method == "PUT" and not paused_keys:
            written_keys.append(key)
            if any("/chunks/" in it for it in written_keys) and (
                IS_CONTROL or key.endswith("/lock")
            ):
                writer.send_signal(signal.SIGSTOP)
                time.sleep(0.2)
                paused_keys.append(key)
        return execute_call()

    server.intercept_call = pause_writer
    writer = subprocess.Popen(
        [
            os.path.join(BINARY_DIRECTORY, "vsrlog"),
            "backup",
            "create",
            backups,
            "--replica",
            "1",
            "--config",
            cluster.directory,
        ]
    )
    processes.append(writer)
    wait_until(lambda: paused_keys or writer.poll() is not None, 20, "no upload")
    cluster.append_records(["second"])
    cluster.run_command("backup", "create", backups, "--replica", 2, echo=True)
    writer.send_signal(signal.SIGCONT)
    print("exit code of the first process:", writer.wait(130))
    cluster.stop_replicas()
    restored = Cluster("restored")
    run_program("vsrlog", "restore", backups, restored.directory, echo=True)
    if (records := restored.start_replicas(range(3)).read_records()[0]) != ["first", "second"]:
        raise ProductFault(f"the restored cluster has {records}")


run_test(test)
