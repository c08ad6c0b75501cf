"""A replica with an archive must stay within `memory_limit_mib`.

One replica with a directory archive gets a plain load, and its anonymous resident memory is sampled. Pages that the
kernel may discard are not counted. CONTROL=1 omits the archive.

PROGRAM=vsrlog (default): 700 MiB of records under LIMIT_MIB=512.
PROGRAM=fernhollow: 1,000 accounts and 30 million transfers under LIMIT_MIB=769, the manual's size.
"""

import base64
import collections
import os
import threading
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

PROGRAM = os.environ.get("PROGRAM", "vsrlog")
LIMIT_MIB = int(os.environ.get("LIMIT_MIB", 512 if PROGRAM == "vsrlog" else 769))


def read_anonymous_mib(process):
    lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
    sizes = {line.split(":")[0]: int(line.split()[1]) for line in lines}
    return (sizes["Anonymous"] - sizes["LazyFree"]) >> 10


def append_records(cluster):
    records = base64.encodebytes(os.urandom(75 << 20)).decode()
    for _ in range(7):
        cluster.run_checked("append", input_text=records)


def create_transfers(cluster):
    import numpy

    from vsrlog.ledger import ACCOUNT_DTYPE, TRANSFER_DTYPE, LedgerClient, assign_transfer_ids

    accounts, transfers = numpy.zeros(1000, ACCOUNT_DTYPE), numpy.zeros(8000, TRANSFER_DTYPE)
    accounts["id_low"], accounts["ledger"], transfers["ledger"] = numpy.arange(1000, 2000), 1, 1
    with LedgerClient.connect(str(cluster.config_path)) as client:
        client.create_accounts(accounts)
        calls = collections.deque()
        for _ in range(int(os.environ.get("BATCH_COUNT", 3750))):
            assign_transfer_ids(transfers)
            transfers["amount"] = numpy.random.randint(1, 100_000, len(transfers))
            transfers["debit_account_id_low"] = numpy.random.randint(1000, 1500, len(transfers))
            transfers["credit_account_id_low"] = numpy.random.randint(1500, 2000, len(transfers))
            calls.append(client.nonblocking.create_transfers(transfers))
            if len(calls) == 2:
                calls.popleft().wait()
        calls.popleft().wait()


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", PROGRAM, 7400)
    options = [] if IS_CONTROL else ["--archive", directory / "archive", "--local-budget-mib", 200]
    cluster.create_files(
        1, f"[storage]\nlog_retention_mib = 64\nmemory_limit_mib = {LIMIT_MIB}", *options
    )
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    samples, is_finished = [], threading.Event()

    def sample_memory():
        while not is_finished.wait(0.1):
            samples.append(read_anonymous_mib(cluster.replicas[0]))

    sampler = threading.Thread(target=sample_memory, daemon=True)
    sampler.start()
    (append_records if PROGRAM == "vsrlog" else create_transfers)(cluster)
    time.sleep(10)
    is_finished.set()
    sampler.join()
    message = f"the limit is {LIMIT_MIB} MiB; the peak was {max(samples)} MiB, and {samples[-1]} MiB remain after 10 s without load"
    if max(samples) > LIMIT_MIB * 1.05:
        raise ProductFault(message)
    print(message)


run_script(run_scenario)
