"""After a restore, a subscriber to the requests must continue at a kept position without a gap.

It needs the `vsrlog` wheel. Default settings.

1. A backup is taken. The cluster commits 10 requests, of which a `Client.subscribe` consumer reads 5.
2. The cluster takes a checkpoint, which `trim --before-op 1` starts (left out with CONTROL=1).
3. Another backup is taken, so the backups have every entry from op 1 on. They are restored.

Expected (docs/operations.md): "A consumer whose position directly follows the restored op, or is earlier,
continues without a gap." It gets the other 5 requests, as it does from the old cluster.
"""

import itertools

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    get_base_port,
    join_path,
    run_program,
    run_test,
    wait_until,
)

import vsrlog


def read_ops(cluster, position):
    with vsrlog.Client.connect(cluster.config_path, timeout=10) as client:
        return [record.op for record in itertools.islice(client.subscribe(position), 5)]


def test():
    backups = join_path("backups")
    cluster = Cluster("cluster").create(3, get_base_port(25460)).start_replicas(range(3))
    cluster.run_command("backup", "create", backups, "--replica", 1)
    with vsrlog.LogClient.connect(cluster.config_path) as client:
        ops = [client.append(b"record").op for _ in range(10)]
    if not IS_CONTROL:
        cluster.run_command("trim", "--before-op", 1)
        wait_until(
            lambda: cluster.get_status()["replicas"][1]["status"]["checkpoint"]["head"]["op"],
            20,
            "no checkpoint",
        )
    cluster.run_command("backup", "create", backups, "--replica", 1)
    if read_ops(cluster, ops[5]) != ops[5:]:
        raise SetupError("the old cluster does not return the requests")
    cluster.stop_replicas()
    run_program("vsrlog", "backup", "list", backups, echo=True)
    restored = Cluster("restored")
    run_program("vsrlog", "restore", backups, restored.directory)
    try:
        if read_ops(restored.start_replicas(range(3)), ops[5]) != ops[5:]:
            raise ProductFault("the requests differ")
    except vsrlog.TrimmedError as error:
        raise ProductFault(f"subscribe({ops[5]}) on the restored cluster: {error}") from error


run_test(test)
