#!/usr/bin/env python3
"""Runs concurrent and interrupted imports and holds while replicas are killed and paused, and checks all reports against each other.

Usage: import_fault_checker.py [SEED [DURATION_S]]. Each file passes one sum around a ring of accounts that cannot be
overdrawn, so a row that executes out of order is declined.
"""

import collections
import json
import random
import signal
import sys
import threading
import time

from files_support import Ledger, report_failure, run_reproduction

SEED = int(sys.argv[1]) if len(sys.argv) > 1 else 1
DURATION_S = int(sys.argv[2]) if len(sys.argv) > 2 else 60
RING_IDS = range(100, 1109)
TOTAL_NAMES = ["debits", "credits", "debits_pending", "credits_pending"]


def inject_faults(ledger, stop_event, counts):
    generator = random.Random(SEED + 1)
    while not stop_event.wait(generator.uniform(0.3, 2)):
        replicas = generator.sample(range(3), generator.choice([1, 1, 1, 2, 3]))
        is_kill = generator.random() < 0.5
        for replica in replicas:
            ledger.kill_replica(replica) if is_kill else ledger.processes[replica].send_signal(
                signal.SIGSTOP
            )
        time.sleep(generator.uniform(0.1, 1.5))
        for replica in replicas:
            ledger.start_replica(replica) if is_kill else ledger.processes[replica].send_signal(
                signal.SIGCONT
            )
        counts["replica kills" if is_kill else "replica pauses"] += len(replicas)


def run_holds(ledger, stop_event, counts, confirmed_amounts):
    generator = random.Random(SEED + 2)

    def submit_transfer(*arguments):
        transfer_id = ledger.get_time_ms() << 80 | 7 << 76 | generator.getrandbits(60)
        for _ in range(100):
            result = ledger.run_command(
                *arguments, "--id", transfer_id, "--json", "--timeout-ms", 500
            )
            if result.returncode == 0:
                row = json.loads(result.stdout)
                confirmed_amounts[row["id"]] = row["computed_amount"]
                counts["hold commands"] += 1
                return row["id"]
            if " failed: " in result.stderr:
                return None

    while not stop_event.is_set():
        hold_id = submit_transfer(
            "transfer",
            "--from",
            1,
            "--to",
            2,
            "--amount",
            100,
            "--pending",
            "--expires-after",
            "2s",
        )
        for arguments in generator.choice(
            [
                [["void"]],
                [["post"]],
                [],
                [["post", "--amount", 30, "--keep-open"], ["post", "--amount", 20]],
            ]
        ):
            if hold_id:
                submit_transfer(*arguments, hold_id)


def check_reports(ledger, row_counts, confirmed_amounts, closes):
    time.sleep(3)
    totals = collections.defaultdict(lambda: [0] * 4)
    next_indexes, statements = (
        collections.Counter(),
        {account_id: [] for account_id in ["1", "2", "100", "700"]},
    )
    closes = collections.deque(closes)
    export = ledger.start_command("export", "--json")
    for line in export.stdout:
        row = json.loads(line)
        while closes and row["time"] >= closes[0][0]:
            close_time, accounts = closes.popleft()
            for account in accounts:
                if [int(account[name]) for name in TOTAL_NAMES] != totals[account["account"]]:
                    report_failure(
                        f"expected {totals[account['account']]} at {close_time}; export-accounts printed {account}"
                    )
        if row["result"] != "ok":
            if row["user_data"]:
                report_failure(f"expected no declined row of an import; the export has {row}")
            continue
        if row["user_data"]:
            if int(row["user_data"]) != next_indexes[row["code"]] + 1:
                report_failure(
                    f"expected row {next_indexes[row['code']] + 1}; the export has {row}"
                )
            next_indexes[row["code"]] += 1
        amount = confirmed_amounts.pop(row["id"], None)
        if (
            amount is not None
            and amount != row["released_amount" if "void" in row["flags"] else "posted_amount"]
        ):
            report_failure(
                f"expected the amount {amount}, which the command printed; the export has {row}"
            )
        for side, account_id in enumerate([row["debit_account_id"], row["credit_account_id"]]):
            account_totals = totals[account_id]
            account_totals[side] += int(row["posted_amount"])
            account_totals[side + 2] += int(row["held_amount"]) - int(row["released_amount"])
            if account_id in statements:
                statements[account_id].append(
                    (
                        row["time"],
                        row["id"],
                        account_totals[1] - account_totals[0],
                        *account_totals[2:],
                    )
                )
    if export.wait() != 0:
        raise RuntimeError(f"export failed: {export.stderr.read()}")
    if dict(next_indexes) != row_counts or confirmed_amounts:
        report_failure(
            f"expected the row counts {row_counts}; got {dict(next_indexes)}, and these ids are missing: {list(confirmed_amounts)}"
        )
    for account_id, all_rows in statements.items():
        from_time, to_time = all_rows[len(all_rows) // 3][0], all_rows[2 * len(all_rows) // 3][0]
        for options, expected in [
            ([], all_rows),
            (
                ["--from-time", from_time, "--to-time", to_time],
                [row for row in all_rows if from_time <= row[0] < to_time],
            ),
        ]:
            for order_options, step in [([], 1), (["--newest-first"], -1)]:
                rows = [
                    (
                        row["time"],
                        row["id"],
                        *(int(row[name]) for name in ["balance", *TOTAL_NAMES[2:]]),
                    )
                    for row in ledger.read_rows("statement", account_id, *options, *order_options)
                ]
                if rows != expected[::step]:
                    report_failure(
                        f"expected that the statement of {account_id} with {options + order_options} equals the export; it differs"
                    )
    ledger.run_checked("trial-balance")


def main():
    generator = random.Random(SEED)
    ledger = Ledger([1, 2], replica_count=3)
    ledger.run_checked(
        "import",
        "accounts",
        ledger.write_file(
            "ring.csv",
            "account,flags\n"
            + "".join(f"{account_id},debits_must_not_exceed_credits\n" for account_id in RING_IDS),
        ),
    )
    ledger.run_checked("transfer", "--from", 1, "--to", RING_IDS[0], "--amount", 100)
    stop_event, counts, confirmed_amounts, row_counts, closes = (
        threading.Event(),
        collections.Counter(),
        {},
        {},
        [],
    )
    threads = [
        threading.Thread(target=inject_faults, args=(ledger, stop_event, counts), daemon=True),
        threading.Thread(
            target=run_holds, args=(ledger, stop_event, counts, confirmed_amounts), daemon=True
        ),
    ]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        code = len(row_counts) + 1
        row_count = row_counts[code] = len(RING_IDS) * generator.choice([1, 8, 16, 50])
        path = ledger.write_file(
            "transfers.csv",
            "from,to,code,user_data,amount\n"
            + "".join(
                f"{RING_IDS[index % len(RING_IDS)]},{RING_IDS[(index + 1) % len(RING_IDS)]},{code},{index + 1},1.00\n"
                for index in range(row_count)
            ),
        )
        imported_count, is_complete = 0, False
        for _ in range(100):
            processes = [
                ledger.start_command(
                    "import",
                    "transfers",
                    path,
                    "--name",
                    f"file-{code}",
                    "--decimals",
                    2,
                    "--json",
                    "--control-sum",
                    row_count,
                    "--timeout-ms",
                    generator.choice([300, 1000, 10000]),
                )
                for _ in range(generator.randint(1, 3))
            ]
            for process in processes:
                if generator.random() < 0.5:
                    time.sleep(generator.uniform(0, 0.25))
                    process.send_signal(
                        generator.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
                    )
            for process in processes:
                stdout, stderr = process.communicate(timeout=120)
                counts[f"exit code {process.returncode}"] += 1
                if stdout:
                    outcome = json.loads(stdout)
                    imported_count += outcome["imported"]
                    if (
                        outcome["failed"]
                        or outcome["imported"] + outcome["imported_earlier"] != row_count
                        or imported_count > row_count
                    ):
                        report_failure(
                            f"expected {row_count} rows once each; an import printed {stdout} {stderr[:500]}"
                        )
                is_complete |= process.returncode == 0
            if is_complete:
                break
        else:
            report_failure(
                f"expected that a repetition completes the import; 100 rounds failed, the last with {stderr}"
            )
        close_time = time.strftime("%Y-%m-%dT%H:%M:%S.000000000Z", time.gmtime())
        result = ledger.run_command(
            "export-accounts", "--at-time", close_time, "--timeout-ms", 1000
        )
        if result.returncode == 0:
            closes.append((close_time, [json.loads(line) for line in result.stdout.splitlines()]))
    stop_event.set()
    for thread in threads:
        thread.join()
    ledger.wait_until_ready()
    check_reports(ledger, row_counts, confirmed_amounts, closes)
    return f"{len(row_counts)} files with {sum(row_counts.values())} rows executed once and in order; {len(closes)} closes; {dict(counts)}"


run_reproduction(main)
