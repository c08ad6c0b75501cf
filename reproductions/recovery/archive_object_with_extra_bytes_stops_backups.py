"""An archive object that a backup rejects must be uploaded again, or `status` must report it.


1. A plain log uploads its first segment. While all replicas still have it, a block of zeros is appended to
   the object (left out with CONTROL=1).
2. More records make the replicas read that object back, and free their copies.

Expected: `backup create` succeeds, or `status` reports the object.
"""

import os
import re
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
    toml = "[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nsegment_size_mib = 2"
    cluster = (
        Cluster("cluster")
        .create(3, get_base_port(27150), "--archive", archive, "--local-budget-mib", 16, toml=toml)
        .start_replicas(range(3))
    )
    cluster.append_records(create_records("first", 6_000))
    wait_until(lambda: list_files(archive), 20, "no upload")
    time.sleep(2)
    with open(list_files(archive)[0], "ab") as file:
        file.write(bytes(0 if IS_CONTROL else 4096))
    cluster.append_records(create_records("second", 40_000))
    time.sleep(6)
    print(len(cluster.read_records()[0]), "records are readable")
    result = cluster.run_command(
        "backup", "create", join_path("backups"), "--replica", 1, check=False, echo=True
    )
    if result.returncode and not re.search(
        "intact|damaged", cluster.run_command("status", check=False, echo=True).text
    ):
        raise ProductFault("every backup fails, and status reports nothing")


run_test(test)
