"""Fails over to the far region and switches back, under load, and accounts for every transfer.

It checks the bytes on the long link, the time until the running clients are served again, that the
loss is within the bound and listed, and that switching back loses nothing.
"""

import argparse
import json
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from regions import (
    MAIN_REGION,
    TIMEOUT_S,
    exit_with_verdict,
    find_free_addresses,
    run_cluster,
    run_command,
    wait_until,
)

import vsrlog
from vsrlog.ledger import (
    ACCOUNT_DTYPE,
    ACCOUNT_STATE_DTYPE,
    ID_DTYPE,
    MAX_BATCH_SIZE,
    TRANSFER_DTYPE,
    TRANSFER_STATE_DTYPE,
    LedgerClient,
    assign_transfer_ids,
)

MAX_COPY_COUNT, MAX_OUTAGE_S = 1.3, 30


def assign_account_ids(records, field, numbers):
    """Scatters the ids over 128 bits as the scenarios do, which determines the size of a request."""
    for half, factor in [("low", 0x9E3779B97F4A7C15), ("high", 0xC2B2AE3D27D4EB4F)]:
        records[f"{field}_{half}"] = numbers.astype(np.uint64) * np.uint64(factor)


class Batch:
    def __init__(self, generator, account_count):
        self.transfers = np.zeros(MAX_BATCH_SIZE, TRANSFER_DTYPE)
        indexes = generator.integers(account_count, size=MAX_BATCH_SIZE)
        offsets = generator.integers(1, account_count, size=MAX_BATCH_SIZE)
        self.numbers = {"debit": 1 + indexes, "credit": 1 + (indexes + offsets) % account_count}
        for side, numbers in self.numbers.items():
            assign_account_ids(self.transfers, f"{side}_account_id", numbers)
        self.transfers["amount"] = generator.integers(1, 10_000, size=MAX_BATCH_SIZE)
        self.transfers["ledger"] = 1
        assign_transfer_ids(self.transfers)
        self.send_time, self.reply_time, self.error_count = time.monotonic(), None, 0

    def submit(self, client):
        """Repeats the batch with the same ids after an error, as the manual says."""
        while self.reply_time is None:
            try:
                reply = client.create_transfers(self.transfers)
            except vsrlog.ClosedError:
                raise
            except vsrlog.Error:
                self.error_count += 1
            else:
                assert not reply.failures, f"a batch has {len(reply.failures)} failures"
                self.op, self.reply_time = reply.op, time.monotonic()


class Load:
    """Sends batches at a fixed rate through `clients`, whether or not earlier ones have replies."""

    def __init__(self, clients, options):
        self.batches, self.is_stopping = [], threading.Event()
        self.executor = ThreadPoolExecutor(64)
        self.schedule = self.executor.submit(self.send_batches, clients, options)

    def send_batches(self, clients, options):
        generator, calls, next_time = np.random.default_rng(), [], time.monotonic()
        while not self.is_stopping.wait(next_time - time.monotonic()):
            self.batches.append(Batch(generator, options.account_count))
            client = clients[len(calls) % len(clients)]
            calls.append(self.executor.submit(self.batches[-1].submit, client))
            next_time += MAX_BATCH_SIZE / options.transfers_per_s
        return calls

    def wait_for_batch_after(self, start_time):
        """Returns the time of the first reply to a batch that was created after `start_time`."""

        def find_reply_time():
            batches = [batch for batch in self.batches if batch.send_time > start_time]
            return min(filter(None, (batch.reply_time for batch in batches)), default=None)

        return wait_until("a new batch has a reply", find_reply_time)

    def stop_load(self):
        self.is_stopping.set()
        for call in self.schedule.result():
            call.result(TIMEOUT_S)


def iter_account_numbers(account_count):
    for first_number in range(1, account_count + 1, MAX_BATCH_SIZE):
        yield np.arange(first_number, min(first_number + MAX_BATCH_SIZE, account_count + 1))


def create_accounts(client, account_count):
    def create_batch(numbers):
        accounts = np.zeros(len(numbers), ACCOUNT_DTYPE)
        assign_account_ids(accounts, "id", numbers)
        accounts["ledger"] = 1
        assert not client.create_accounts(accounts).failures

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_batch, iter_account_numbers(account_count)))


def list_ids(transfers):
    pairs = zip(transfers["id_high"].tolist(), transfers["id_low"].tolist(), strict=True)
    return [high << 64 | low for high, low in pairs]


def find_lost_batches(client, batches):
    """Fails unless the log consists of whole `batches`, each unchanged and at most once."""
    missing = {list_ids(batch.transfers[:1])[0]: batch for batch in batches}
    rows = np.zeros(0, TRANSFER_STATE_DTYPE)
    for buffer in client.export_buffers(1, last_op=client.lookup_accounts([1]).op):
        rows = np.concatenate([rows, np.frombuffer(buffer.data, TRANSFER_STATE_DTYPE)])
        while len(rows) >= MAX_BATCH_SIZE:
            actual, rows = rows[:MAX_BATCH_SIZE], rows[MAX_BATCH_SIZE:]
            expected = missing.pop(list_ids(actual[:1])[0]).transfers
            assert all((actual[name] == expected[name]).all() for name, _ in TRANSFER_DTYPE)
    assert len(rows) == 0, f"the log ends with {len(rows)} transfers of a partial batch"
    return list(missing.values())


def count_wrong_totals(client, batches, account_count):
    totals = {side: np.zeros(account_count + 1, np.uint64) for side in ("debit", "credit")}
    for batch in batches:
        for side, amounts in totals.items():
            np.add.at(amounts, batch.numbers[side], batch.transfers["amount"])
    wrong_count = 0
    for numbers in iter_account_numbers(account_count):
        query = np.zeros(len(numbers), ID_DTYPE)
        assign_account_ids(query, "id", numbers)
        states = np.frombuffer(client.lookup_accounts(query).data, ACCOUNT_STATE_DTYPE)
        wrong_count += sum((states[f"{s}s_low"] != totals[s][numbers]).sum() for s in totals)
    return wrong_count


def list_missing_ids(cluster, first_time_ns):
    """Lists the transfers that only the old site has, with the commands of the manual."""
    backups, restored = cluster.directory / "old-site", cluster.directory / "old-cluster"
    for replica in MAIN_REGION:
        cluster.run_command("backup", "create", backups, "--offline", "--replica", replica)
    run_command("restore", backups, restored, f"--replica={find_free_addresses(1)[0]}")
    arguments = ["start", "--config", restored, "--replica=0", "--no-http"]
    process = cluster.start_process(arguments, stderr=subprocess.DEVNULL)
    run_command("status", "--config", restored, "--wait-s", TIMEOUT_S)
    options = ["--ids=decimal", f"--from-time={first_time_ns}", f"--config={restored}"]
    result = run_command("export", *options, "--missing-from", cluster.client_config_paths[0])
    process.kill()
    return {int(json.loads(line)["id"]) for line in result.stdout.splitlines()}


def measure_copy_count(cluster, load, duration_s):
    load.wait_for_batch_after(time.monotonic() + 2)
    cluster.long_link.take_byte_count()
    first_count = len(load.batches)
    time.sleep(duration_s)
    link_bytes, batch_count = cluster.long_link.take_byte_count(), len(load.batches) - first_count
    ops = [batch.op for batch in load.batches[first_count::10] if batch.reply_time]
    with vsrlog.Client.connect(cluster.client_config_paths[0], operator=True) as client:
        request_bytes = sum(len(next(client.subscribe(op)).body) for op in ops) // len(ops)
    print(
        f"a batch has {request_bytes} bytes; the long link carries {link_bytes / duration_s:.0f} B/s"
    )
    return link_bytes / (batch_count * request_bytes)


def run_scenario(cluster, clients, load, options):
    copy_count = measure_copy_count(cluster, load, options.duration_s)
    print(f"the long link carries {copy_count:.3f} bytes for each byte of a request")

    fault_time, first_time_ns = time.monotonic(), time.time_ns() - 5 * 10**9
    cluster.long_link.set_partition(True)
    if options.fault == "kill":
        for replica in MAIN_REGION:
            cluster.replicas[replica].kill()
    else:
        wait_until("commits stop", lambda: cluster.run_command("status", check=False).returncode)
    command_time = time.monotonic()
    print(cluster.run_command("failover").stdout, end="")
    failover_time = time.monotonic()
    outage_s = load.wait_for_batch_after(failover_time) - fault_time
    print(f"`failover` takes {failover_time - command_time:.1f} s")
    print(f"a new batch is confirmed {outage_s:.1f} s after the fault")

    cluster.long_link.set_partition(False)
    for replica in MAIN_REGION:
        cluster.replicas[replica].wait(TIMEOUT_S)
    listed_ids = list_missing_ids(cluster, first_time_ns)
    for replica in MAIN_REGION:
        shutil.rmtree(cluster.data_directories[replica])
    rejoin_time = time.monotonic()
    cluster.start_replicas(MAIN_REGION)
    cluster.run_command("member", "promote", *MAIN_REGION, f"--timeout-ms={TIMEOUT_S * 1000}")
    cluster.attach_far_region(options.max_lag_ops)
    return_time = load.wait_for_batch_after(time.monotonic())
    print(f"rejoining and switching back take {return_time - rejoin_time:.1f} s")
    load.stop_load()

    lost_batches = find_lost_batches(clients[0], load.batches)
    lost_ids = {id_ for batch in lost_batches for id_ in list_ids(batch.transfers)}
    kept_batches = [batch for batch in load.batches if batch not in lost_batches]
    wrong_count = count_wrong_totals(clients[0], kept_batches, options.account_count)
    error_count = sum(batch.error_count for batch in load.batches)
    print(f"{len(load.batches)} batches are confirmed, after {error_count} errors")
    print(
        f"{len(lost_batches)} are lost, with {len(lost_ids)} transfers; {len(listed_ids)} are listed"
    )
    conditions = {
        f"the link carries {copy_count:.2f} copies": copy_count > MAX_COPY_COUNT,
        f"the outage lasts {outage_s:.1f} s": outage_s > MAX_OUTAGE_S,
        "the loss exceeds the bound": len(lost_batches) > options.max_lag_ops,
        "a batch is lost that was confirmed after the failover": any(
            batch.reply_time > failover_time for batch in lost_batches
        ),
        "the list differs from the lost transfers": listed_ids != lost_ids,
        f"{wrong_count} totals are wrong": wrong_count > 0,
    }
    return [message for message, has_failed in conditions.items() if has_failed]


def list_failures():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["partition", "kill"], default="partition")
    parser.add_argument("--transfers-per-s", type=int, default=150_000)
    parser.add_argument("--account-count", type=int, default=100_000)
    parser.add_argument("--duration-s", type=int, default=10, help="of the link's measurement")
    parser.add_argument("--max-lag-ops", type=int, default=20)
    parser.add_argument("--far-directory", help="a file system for the far region's data")
    options = parser.parse_args()
    with run_cluster(options.max_lag_ops, options.far_directory) as cluster:
        clients = [
            cluster.stack.enter_context(LedgerClient.connect(path))
            for path in cluster.client_config_paths
        ]
        create_accounts(clients[0], options.account_count)
        load = Load(clients, options)
        cluster.stack.callback(load.is_stopping.set)
        return run_scenario(cluster, clients, load, options)


exit_with_verdict(list_failures)
