"""`force-new-cluster` must keep everything with 4 of 6 intact directories, whichever has the latest checkpoint.


1. Six replicas run with an archive. Replica 3 writes checkpoints more slowly (`checkpoint_rate_mib_s = 1`).
2. The cluster gets 70 MB of records, and frees the oldest locally. It then gets 25 MB more.
3. `trim` removes the first 70 MB (left out with CONTROL=1). Five replicas finish its checkpoint, and the
   trimmed objects leave the archive. Replica 3 has the whole log, and is still writing that checkpoint.
4. All replicas are killed, and `force-new-cluster` gets the intact directories of replicas 0 to 3.

Expected: it creates a cluster with every record that was not trimmed.
"""

import os
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    join_path,
    list_files,
    run_test,
    wait_until,
)


def test():
    archive = join_path("archive")
    os.mkdir(archive)
    toml = "[protocol]\nsuspicion_timeout_ms = 300\n[storage]\ncheckpoint_interval_mib = 32\nlog_retention_mib = 32\nsegment_size_mib = 8"
    cluster = Cluster("cluster").create(
        6, get_base_port(25020), "--archive", archive, "--local-budget-mib", 16, toml=toml
    )
    slow_config = os.path.join(cluster.directory, "slow.toml")
    with open(slow_config, "w") as file:
        file.write(open(cluster.config_path).read() + "checkpoint_rate_mib_s = 1\n")
    cluster.start_replica(3, config=slow_config)
    cluster.start_replicas([0, 1, 2, 4, 5])
    records = create_records("old", 70_000)
    first_op = int(cluster.append_records(records).split(".")[0]) + 1

    def list_statuses():
        return [it["status"] or {} for it in cluster.get_status()["replicas"]]

    def has_freed(it):
        return it and it["total_bytes"] > 60 << 20 and it["local_bytes"] < 17 << 20

    wait_until(
        lambda: all(has_freed(it.get("history")) for it in list_statuses()),
        90,
        "the replicas free no history",
    )
    records += create_records("new", 25_000)
    cluster.append_records(records[70_000:])
    time.sleep(5)
    if not IS_CONTROL:
        first_object = list_files(archive)[0]
        cluster.run_command("trim", "--before-op", first_op, echo=True)
        wait_until(lambda: not os.path.exists(first_object), 30, "no object is deleted")
        del records[:70_000]
    cluster.run_command("status", check=False, echo=True)
    cluster.stop_replicas()
    forced = Cluster("forced")
    directories = [
        word for it in range(4) for word in ("--data-directory", cluster.get_data_directory(it))
    ]
    for replica in range(4):
        cluster.run_command("verify", "--replica", replica)
    result = cluster.run_command(
        "force-new-cluster",
        forced.directory,
        *directories,
        "--timeout-ms",
        500,
        check=False,
        echo=True,
    )
    if result.returncode:
        raise ProductFault(
            "force-new-cluster creates nothing from 4 of 6 directories that pass `verify`"
        )
    if forced.start_replicas(range(6)).read_records()[0] != records:
        raise ProductFault("the records differ")


run_test(test)
