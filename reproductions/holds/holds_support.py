"""Runs fernhollow replicas on loopback, with their data under $TMPDIR."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ledger"))

import signal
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
