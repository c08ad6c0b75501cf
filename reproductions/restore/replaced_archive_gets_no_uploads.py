"""A lost archive without a backup is replaced, and the primary uploads nothing until it has declared each freed segment lost.

That takes about 2 s per segment, during which the local disks fill. With CONTROL=1 the archive is not lost, and is only marked again.
"""

import shutil

from archive_fixture import append_records, list_histories, start_archived_cluster
from support import IS_CONTROL, ProductFault, run_script, wait_until

TIMEOUT_S = 40
MAX_LOCAL_BYTES = 4 << 20


def run_scenario(work_directory):
    cluster, archive = start_archived_cluster(work_directory, 80)
    if not IS_CONTROL:
        shutil.rmtree(archive)
        archive.mkdir()
    cluster.run_checked("mark-archive")
    append_records(cluster, 20)

    def get_local_bytes():
        return max(history["local_bytes"] for history in list_histories(cluster))

    if not wait_until(lambda: get_local_bytes() <= MAX_LOCAL_BYTES, TIMEOUT_S, 0.5):
        raise ProductFault(
            f"after {TIMEOUT_S} s a replica holds {get_local_bytes() >> 20} MiB with local_budget_mib = 2, "
            f"and the archive has {len(list(archive.glob('*/*/*/*')))} objects"
        )


run_script(run_scenario)
