"""Runs fernhollow replicas on loopback, with their data under $TMPDIR."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ledger"))

import contextlib
import signal
import threading
import time
import traceback

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, report_setup_error  # noqa: F401

# These settings only reduce the disk space that a reproduction needs.
STORAGE_SETTINGS = "[storage]\nsegment_size_mib = 8\nlog_retention_mib = 8\n"


def run_reproduction(main):
    """Runs `main`, which returns the message for exit code 0. An exception gives exit code 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        message = main()
    except Exception:
        traceback.print_exc()
        report_setup_error("unexpected exception")
    print(f"PASS: {message}")


def connect_client(cluster, **options):
    from vsrlog.ledger import LedgerClient

    return LedgerClient.connect(cluster.get_config_path(), **options)


def fill_disks(cluster, stop_event):
    """Takes all space that becomes free, until `stop_event` is set."""
    while not stop_event.wait(0.005):
        for path in cluster.mount_points:
            with open(f"{path}/other-program", "ab", 0) as file, contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 18))


def keep_disks_full(cluster, client, duration_s):
    """Fills the disks, and submits transfers from account 3 to 4 until they were refused for `duration_s`. Returns that time.

    A checkpoint can free space for a moment, so only the periods of over 5 s without a commit count.
    """
    import vsrlog
    from vsrlog.ledger import Transfer, generate_transfer_id

    stop_event = threading.Event()
    filler = threading.Thread(target=fill_disks, args=[cluster, stop_event], daemon=True)
    filler.start()
    credits, commit_time, past_s, current_s = None, time.monotonic(), 0, 0
    while past_s + current_s < duration_s:
        transfers = [Transfer(generate_transfer_id(), 3, 4, 1, 1) for _ in range(8000)]
        try:
            client.with_timeout(0.3).create_transfers(transfers)
        except vsrlog.Error:
            time.sleep(0.1)
        idle_s = time.monotonic() - commit_time
        if (current_credits := cluster.get_credits(4)) != credits:
            credits, commit_time = current_credits, time.monotonic()
            past_s, current_s = past_s + current_s, 0
        elif idle_s > 5:
            current_s = idle_s
    stop_event.set()
    filler.join()
    return past_s + current_s


def free_disks(cluster):
    for path in cluster.mount_points:
        os.remove(f"{path}/other-program")
