"""Ledger loads and a memory monitor on top of storage/storage_cluster.py. Requires root for the tmpfs mounts."""

import collections
import os
import sys
import threading
import time
import traceback

try:
    sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storage"))
    import numpy as np
    import storage_cluster
    from storage_cluster import IS_CONTROL, ProductFault, log_message, run_test, wait_until  # noqa: F401

    import vsrlog
    from vsrlog import ledger
except Exception:
    traceback.print_exc()
    sys.exit(2)

BATCH_SIZE = 8000
RANDOM = np.random.default_rng(int(os.environ.get("SEED", 1)))


def get_parameter(name, default):
    return type(default)(os.environ.get(name, default))


class Cluster(storage_cluster.Cluster):
    def __enter__(self):
        storage_cluster.run_checked("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        return super().__enter__()

    def connect_client(self, **options):
        return ledger.LedgerClient.connect(self.config_path, connect_timeout=30, **options)

    def read_log_tail(self, replica, line_count=8):
        return "\n".join(
            line[:400]
            for line in open(self.get_log_path(replica)).read().splitlines()[-line_count:]
        )

    def read_anonymous_mib(self, replica):
        try:
            status = open(f"/proc/{self.processes[replica].pid}/status").read()
            return int(status.split("RssAnon:")[1].split()[0]) >> 10
        except (OSError, KeyError, IndexError):
            return 0


class MemoryMonitor(threading.Thread):
    """Samples the anonymous resident memory of each replica. Above `kill_mib` it sends SIGKILL, as the OOM killer does."""

    def __init__(self, cluster, kill_mib=None):
        super().__init__(daemon=True)
        self.cluster, self.kill_mib, self.peaks = cluster, kill_mib, collections.Counter()
        self.start()

    def run(self):
        for _ in range(200_000):
            for replica, process in list(self.cluster.processes.items()):
                size_mib = self.cluster.read_anonymous_mib(replica)
                self.peaks[replica] = max(self.peaks[replica], size_mib)
                if self.kill_mib and size_mib > self.kill_mib:
                    process.kill()
            time.sleep(0.01)

    def take_peaks(self):
        peaks, self.peaks = self.peaks, collections.Counter()
        return dict(sorted(peaks.items()))


def create_accounts(client, account_count, first_id=1, **fields):
    calls = collections.deque()
    for start in range(first_id, first_id + account_count, BATCH_SIZE):
        accounts = np.zeros(min(BATCH_SIZE, first_id + account_count - start), ledger.ACCOUNT_DTYPE)
        accounts["id_low"], accounts["ledger"] = np.arange(start, start + len(accounts)), 1
        for name, value in fields.items():
            accounts[name] = value
        calls.append(client.nonblocking.create_accounts(accounts))
        if len(calls) == 4:
            calls.popleft().wait()
    for call in calls:
        call.wait()


def build_transfers(account_count, size=BATCH_SIZE, **fields):
    transfers = np.zeros(size, ledger.FULL_TRANSFER_DTYPE)
    ledger.assign_transfer_ids(transfers)
    debit_indexes = RANDOM.integers(0, account_count, size)
    transfers["debit_account_id_low"] = 1 + debit_indexes
    transfers["credit_account_id_low"] = (
        1 + (debit_indexes + RANDOM.integers(1, account_count, size)) % account_count
    )
    transfers["amount"], transfers["ledger"] = RANDOM.integers(1, 10_000, size), 1
    for name, value in fields.items():
        transfers[name] = value
    if np.any(transfers["flags"] & ledger.UNIQUE_REFERENCE):
        for name in "reference_low", "reference_high":
            transfers[name] = RANDOM.integers(1, 1 << 63, size)
    return transfers


def submit_batches(client, build_batch, batch_count, depth=1):
    """Returns the number of transfers with the result `ok`, and the first error."""
    calls, ok_count, first_error = collections.deque(), 0, None
    for index in range(batch_count + depth):
        if index < batch_count and not first_error:
            calls.append(client.nonblocking.create_transfers(build_batch()))
            if len(calls) < depth:
                continue
        if not calls:
            break
        try:
            ok_count += int((np.frombuffer(calls.popleft().wait().data, np.uint8) == 0).sum())
        except vsrlog.Error as error:
            first_error = first_error or error
    return ok_count, first_error
