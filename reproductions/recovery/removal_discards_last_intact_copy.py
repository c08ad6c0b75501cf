"""A removal must not discard the last intact copy of a segment whose damage no replica has found.

A standby with a large budget has the whole history. One archived object is deleted, and one file of
the only voter is damaged (both left out with CONTROL=1). Then the standby is removed.
"""

import os
from pathlib import Path

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    complete_member_command,
    create_records,
    flip_bit,
    get_base_port,
    join_path,
    list_files,
    list_statuses,
    run_test,
    wait_until,
)

SETTINGS = """[protocol]
suspicion_timeout_ms = 1000
scrub_bytes_per_s = 16384
[storage]
segment_size_mib = 2
checkpoint_interval_mib = 4
log_retention_mib = 4
"""


def list_segment_files(directory):
    return sorted(path for path in list_files(directory) if os.path.getsize(path) > 100_000)


def is_history_settled(cluster):
    voter, standby = (status["history"] for status in list_statuses(cluster))
    return (
        voter["archived_bytes"] == standby["local_bytes"] > 80_000_000
        and voter["local_bytes"] < 48 << 20
    )


def check_removal():
    port, archive_directory = get_base_port(27810), join_path("archive")
    options = ["--archive", archive_directory, "--local-budget-mib", 48]
    cluster = Cluster("cluster").create(1, port, *options, toml=SETTINGS).start_replicas([0])
    if complete_member_command(cluster, "add", f"127.0.0.1:{port + 1}", "--standby") is None:
        raise SetupError("the standby was not added")
    standby_config = Path(cluster.directory, "standby.toml")
    text = Path(cluster.config_path).read_text()
    standby_config.write_text(text.replace("local_budget_mib = 48", "local_budget_mib = 900"))
    cluster.stop_replicas([1])
    cluster.start_replica(1, config=str(standby_config))
    wait_until(lambda: len(list_statuses(cluster)) == 2, 60, "the standby does not answer")
    for index in range(9):
        cluster.append_records(create_records(f"r{index}", 10_000))
    wait_until(lambda: is_history_settled(cluster), 60, "the history is not archived")
    if not IS_CONTROL:
        os.remove(list_segment_files(archive_directory)[1])
        flip_bit(list_segment_files(Path(cluster.get_data_directory(0), "history"))[2], 70_000)

    cluster.run_command("member", "remove", 1, "--timeout-ms", 60_000, echo=True)

    cluster.stop_replicas([1])
    records, error = cluster.read_records()
    if len(records) != 90_000:
        raise ProductFault(f"tail returns {len(records)} of 90000 records: {error}")


run_test(check_removal)
