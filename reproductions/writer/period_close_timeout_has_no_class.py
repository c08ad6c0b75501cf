"""A statement that gets no answer within its timeout must raise CallTimeoutError, as every other call does.

Eight threads read statements up to the current time from an idle ledger, while the two backups are paused for longer than
the timeout. The pause must begin within a call, so the script repeats it. CONTROL=1 omits `to_time_ns`.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import Account, LedgerClient

ROUND_COUNT = 8
THREAD_COUNT = 8
TIMEOUT_S = 2


def read_until_error(client):
    while True:
        start_time = time.monotonic()
        try:
            client.get_statement(1, to_time_ns=None if IS_CONTROL else time.time_ns())
        except vsrlog.Error as error:
            return error, time.monotonic() - start_time


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    client = LedgerClient.connect(cluster.config_path)
    client.create_accounts([Account(1, 1)])
    for _ in range(ROUND_COUNT):
        primary = cluster.find_primary()
        backups = [process for replica, process in cluster.processes.items() if replica != primary]
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            results = executor.map(
                read_until_error, [client.with_timeout(TIMEOUT_S)] * THREAD_COUNT
            )
            time.sleep(1)
            for process in backups:
                process.send_signal(signal.SIGSTOP)
            results = list(results)
        for process in backups:
            process.send_signal(signal.SIGCONT)
        for error, duration_s in results:
            if not isinstance(error, vsrlog.CallTimeoutError):
                return False, f"{error!r} after {duration_s:.1f} s, expected CallTimeoutError"
        cluster.wait_until_serving()
    return True, "each call has raised CallTimeoutError"


run_reproduction(check_behavior)
