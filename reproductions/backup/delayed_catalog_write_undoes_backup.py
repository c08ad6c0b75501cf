"""A backup that `backup create` has reported must stay, also if the store executes a failed request late.

All settings are the defaults.

1. A first backup goes to an S3 server, and the cluster gets a second record.
2. During the second `backup create`, one write of the catalog gets "504 Gateway Timeout", and the server
   executes it 3 s later, with any conditions that it has. With CONTROL=1 it never executes it.
   No process is paused, and there is no second writer.

Expected: if that `backup create` succeeds, `restore` gives both records.
"""

import threading
import time

from s3_server import S3Server
from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_program, run_test


def test():
    port = get_base_port(25240)
    server, delayed_calls = S3Server(port + 5), []
    cluster, backups = (
        Cluster("cluster").create(3, port).start_replicas(range(3)),
        server.get_url("backups"),
    )
    cluster.append_records(["first"])
    cluster.run_command("backup", "create", backups, "--replica", 1, echo=True)
    cluster.append_records(["second"])

    def delay_call(method, key, execute_call):
        if method != "PUT" or "catalog" not in key or delayed_calls:
            return execute_call()
        delayed_calls.append(execute_call)
        if not IS_CONTROL:
            threading.Timer(3, execute_call).start()
        return 504, {}, b""

    server.intercept_call = delay_call
    if cluster.run_command(
        "backup", "create", backups, "--replica", 1, check=False, echo=True
    ).returncode:
        return
    time.sleep(4)
    cluster.stop_replicas()
    run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
    restored = Cluster("restored")
    run_program("vsrlog", "restore", backups, restored.directory, echo=True)
    records = restored.start_replicas(range(3)).read_records()[0]
    if records != ["first", "second"]:
        raise ProductFault(f"the restored cluster has {records}")


run_test(test)
