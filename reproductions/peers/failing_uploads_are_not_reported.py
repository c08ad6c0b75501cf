"""While every upload to the archive fails with status 503 and reads succeed, the archive mostly counts as working.

`VsrlogArchiveFailing` needs `vsrlog_archive_failing` to be 1 in every scrape for 5 minutes. CONTROL=1 fails the reads too.
"""

import os
import sys
import time
from pathlib import Path

from peer_support import IS_CONTROL, Cluster, SetupError, run_reproduction, wait_until

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "reports"))
from mock_s3 import MockS3

import vsrlog

SAMPLE_COUNT = 40


def check_reports():
    server, failure_times = MockS3(27459), []
    # A short pause between the scrubber's passes stands in for a large archive, where one pass takes days.
    cluster = Cluster(
        27450,
        storage="segment_size_mib = 4\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4",
        settings="[protocol]\nscrub_interval_ms = 1000",
        arguments=["--archive", server.format_url("archive"), "--local-budget-mib", 64],
    )
    cluster.start_replicas()
    log = vsrlog.LogClient.connect(cluster.config_path)

    def append_records():
        for _ in range(100):
            log.append(os.urandom(200_000))

    def fetch_maximum(name):
        return max(cluster.fetch_metrics(replica)[name] for replica in cluster.replicas)

    def select_error(method, _key):
        if method == "PUT" or IS_CONTROL:
            failure_times.append(time.monotonic())
            return int(os.environ.get("STATUS_CODE", 503))

    append_records()
    if not wait_until(lambda: fetch_maximum("vsrlog_archive_bytes") > 15 << 20, 30):
        raise SetupError("the history was not archived")
    server.select_error = select_error
    append_records()
    if not wait_until(lambda: failure_times, 30):
        raise SetupError("no upload was attempted")
    wait_until(lambda: fetch_maximum("vsrlog_archive_failing"), 30)
    samples, warning_count = "", 0
    for _ in range(SAMPLE_COUNT):
        samples += str(int(fetch_maximum("vsrlog_archive_failing")))
        warning_count += "the archive fails" in cluster.run_command("status", check=False).stdout
        time.sleep(0.9)
    return "0" not in samples, (
        f"expected vsrlog_archive_failing to stay 1 during {len(failure_times)} failed requests, got {samples}; "
        f"{warning_count} of {SAMPLE_COUNT} status commands warned"
    )


run_reproduction(check_reports)
