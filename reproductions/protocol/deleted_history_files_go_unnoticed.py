"""A running replica whose history files are deleted must stop, repair them, or not count as a copy.

CONTROL=1 also deletes their directory.
"""

import shutil
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, ProductFault, SetupError, run_test, wait_until

MEBIBYTE_OF_RECORDS = ("x" * 1023 + "\n") * 1024


def check_deletion() -> None:
    cluster = Cluster().create_files(3, toml="[storage]\ncheckpoint_interval_mib = 16")
    cluster.start_replicas(range(3)).wait_until_ready()
    directory = Path(cluster.get_data_directory(1), "history")

    def list_files() -> list[Path]:
        return [path for path in directory.rglob("*") if path.is_file()]

    def get_copy_count() -> int | None:
        statuses = cluster.list_statuses()
        return statuses[0]["history"]["copy_count"] if statuses else None

    # The scrubber ends a pass over this first segment, and then pauses for `scrub_interval_ms`.
    cluster.run_command("append", stdin=MEBIBYTE_OF_RECORDS)
    cluster.run_command("trim", "--before-op", 1)
    time.sleep(3)
    cluster.run_command("append", "--timeout-ms", 30_000, stdin=MEBIBYTE_OF_RECORDS * 100)
    time.sleep(4)
    wait_until(lambda: get_copy_count() == 3, 60, "the history has fewer than 3 copies")
    if len(paths := list_files()) < 3:
        raise SetupError(f"replica 1 has {len(paths)} history files, expected at least 3")
    for path in paths:
        path.unlink(missing_ok=True)
    # The repair may already be writing into these directories.
    for path in [directory] if IS_CONTROL else list(directory.iterdir()):
        shutil.rmtree(path, ignore_errors=True)

    def is_noticed() -> bool:
        is_repaired = all(path.exists() for path in paths)
        return not cluster.is_running(1) or is_repaired or get_copy_count() in range(3)

    if not wait_until(is_noticed, 10):
        raise ProductFault(
            f"replica 1 counts as a copy with {len(list_files())} of {len(paths)} files"
        )


run_test(check_deletion)
