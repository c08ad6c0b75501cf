"""Once the archive has every object, no replica may report a lost segment.


1. Three replicas with an archive get 40 MB of records, and free most of them. They are stopped.
2. The archive is moved. The replicas first start with a wrong URL, at which there are no objects, and a
   consumer reads from each. They are stopped again. CONTROL=1 leaves out this start.
3. They start with the right URL. Every record is readable.

Expected: within 30 s `status` reports no lost segment, and `member replace` of the primary succeeds.
"""

import os
import signal
import threading
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    join_path,
    run_test,
    wait_until,
)


def test():
    port, archive, moved, wrong = (
        get_base_port(25070),
        join_path("archive"),
        join_path("moved"),
        join_path("wrong"),
    )
    os.mkdir(archive), os.mkdir(wrong)
    toml = "[protocol]\nscrub_interval_ms = 1000\n[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 8\nsegment_size_mib = 4"
    cluster = (
        Cluster("cluster")
        .create(3, port, "--archive", archive, "--local-budget-mib", 8, toml=toml)
        .start_replicas(range(3))
    )
    records = create_records("record", 40_000)
    cluster.append_records(records)
    time.sleep(4)
    text = open(cluster.config_path).read()

    def restart_cluster(url):
        cluster.stop_replicas(signal_number=signal.SIGTERM)
        if os.path.exists(archive):
            os.rename(archive, moved)
        with open(cluster.config_path, "w") as file:
            file.write(text.replace(archive, url))
        cluster.start_replicas(range(3))
        return [cluster.read_records("--replica", it)[0] == records for it in range(3)]

    if not IS_CONTROL:
        restart_cluster(wrong)
    if not all(restart_cluster(moved)):
        raise ProductFault("records are unreadable with the right URL")
    is_healthy = wait_until(
        lambda: "no intact copy" not in cluster.run_command("status", check=False).text, 30
    )
    cluster.run_command("status", check=False, echo=True)
    timer = threading.Timer(2, cluster.start_replica, [3])
    timer.start()
    result = cluster.run_command(
        "member",
        "replace",
        cluster.find_primary(),
        f"127.0.0.1:{port + 3}",
        "--timeout-ms",
        20_000,
        check=False,
        echo=True,
    )
    timer.join()
    if not is_healthy or result.returncode:
        raise ProductFault(
            f"status reports lost segments: {not is_healthy}; member replace exited with {result.returncode}"
        )


run_test(test)
