"""One 404 for the catalog must not make `backup prune` or `backup create` discard the backups.

All settings are the defaults.

1. Two backups go to an S3 server.
2. `backup prune --keep 7`, which has nothing to delete, takes the lock. The server answers the
   next GET of the catalog with 404, once (503 with CONTROL=1). COMMAND=create runs `backup create` instead.

Expected: whether the command fails or not, the earlier backups can still be restored.
"""

import os

from s3_server import S3Server
from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    run_program,
    run_test,
    wait_until,
)


def test():
    port = get_base_port(27010)
    server, catalog_reads = S3Server(port + 5), []
    cluster, backups = (
        Cluster("cluster").create(3, port).start_replicas(range(3)),
        server.get_url("backups"),
    )
    records = create_records("first", 100, 100_000)
    first_op = cluster.append_records(records).split(".")[0]
    cluster.run_command("backup", "create", backups, "--replica", 1)
    cluster.run_command("trim", "--before-op", 1)
    wait_until(
        lambda: cluster.get_status()["replicas"][1]["status"]["checkpoint"]["head"]["op"],
        30,
        "no checkpoint",
    )
    cluster.append_records(["second"])
    cluster.run_command("backup", "create", backups, "--replica", 1)
    run_program("vsrlog", "backup", "list", backups, echo=True)

    def fail_catalog_read(method, key, execute_call):
        if (
            method == "GET"
            and "catalog" in key
            and "backups/lock" in server.objects
            and not catalog_reads
        ):
            catalog_reads.append(key)
            return 503 if IS_CONTROL else 404, {}, b""
        return execute_call()

    object_count, server.intercept_call = len(server.objects), fail_catalog_read
    if os.environ.get("COMMAND") == "create":
        cluster.run_command("backup", "create", backups, "--replica", 1, check=False, echo=True)
    else:
        run_program("vsrlog", "backup", "prune", backups, "--keep", 7, check=False, echo=True)
    server.intercept_call = lambda method, key, execute_call: execute_call()
    if not catalog_reads:
        raise RuntimeError(
            "no GET of a catalog was intercepted; adapt fail_catalog_read to the current layout"
        )
    cluster.stop_replicas()
    restored = Cluster("restored")
    if run_program(
        "vsrlog",
        "restore",
        backups,
        restored.directory,
        "--to-op",
        first_op,
        check=False,
        echo=True,
    ).returncode:
        raise ProductFault(
            f"op {first_op} can no longer be restored; {len(server.objects)} of {object_count} objects are left"
        )
    if restored.start_replicas(range(3)).read_records()[0] != records:
        raise ProductFault("the restored records differ")


run_test(test)
