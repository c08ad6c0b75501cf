"""The store throttles the reads of the marker while a replica starts, and that replica replaces the intact marker with a new id.

All replicas then discard what they know of the archive, and the primary reads every object again. With CONTROL=1 no read fails.
"""

import sys
import time
from pathlib import Path

from archive_fixture import SETTINGS, append_records, has_freed_history
from support import IS_CONTROL, ProductFault, SetupError, create_cluster, run_script, wait_until

sys.path.append(str(Path(__file__).absolute().parent.parent / "backup"))
from s3_server import S3Server

THROTTLING_S = 0 if IS_CONTROL else 3
# Twice the interval at which an idle replica reads the marker.
MARKER_DETECTION_S = 10


def run_scenario(work_directory):
    cluster = create_cluster(work_directory / "c", "vsrlog")
    server = S3Server(cluster.base_port + 50)
    url = server.get_url("archive")
    cluster.create_files(3, SETTINGS, "--archive", url, "--local-budget-mib", 2)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    append_records(cluster, 20)
    if not wait_until(lambda: has_freed_history(cluster), 30, 0.3):
        raise SetupError(cluster.run_checked("status"))
    (marker_key,) = [key for key in server.objects if key.endswith("/marker")]
    expected, read_keys = server.objects[marker_key], set()
    cluster.stop_replicas(2)
    throttling_end = time.monotonic() + THROTTLING_S

    def intercept_call(method, key, execute_call):
        if method == "GET" and key == marker_key and time.monotonic() < throttling_end:
            return 503, {}, b"<Error><Code>SlowDown</Code></Error>"
        if method == "GET" and key != marker_key:
            read_keys.add(key)
        return execute_call()

    server.intercept_call = intercept_call
    cluster.start_replicas(2)
    cluster.wait_until_ready()
    time.sleep(THROTTLING_S + MARKER_DETECTION_S)
    print(f"{len(read_keys)} of {len(server.objects) - 1} objects were read")
    if (actual := server.objects[marker_key]) != expected:
        raise ProductFault(f"the marker has changed from {expected!r} to {actual!r}")


run_script(run_scenario)
