#!/usr/bin/env python3
"""Repeats small imports with equal rows while it corrects reported rows, appends rows, changes freezes, moves time and deletes history.

Usage: import_history_checker.py [SEED [DURATION_S]]. No payee may receive more payments than the file has rows for it, and
the successes that an import reports must be those of the ledger.
"""

import collections
import random
import re
import sys
import time

from files_support import Ledger, report_failure, run_reproduction

SEED = int(sys.argv[1]) if len(sys.argv) > 1 else 1
DURATION_S = int(sys.argv[2]) if len(sys.argv) > 2 else 60


def main():
    generator = random.Random(SEED)
    ledger = Ledger([1, 2], budget_mib=64 if SEED % 2 == 0 else None)
    deadline, counts = time.monotonic() + DURATION_S, collections.Counter()
    while time.monotonic() < deadline:
        counts["names"] += 1
        payee_ids = [10 * counts["names"] + index for index in range(3)]
        payer_id = payee_ids[0] + 5
        ledger.run_checked(
            "import",
            "accounts",
            ledger.write_file(
                "accounts.csv",
                "account,flags\n"
                + "".join(f"{payee_id},\n" for payee_id in payee_ids)
                + f"{payer_id},debits_must_not_exceed_credits\n",
            ),
        )

        def generate_row():
            return generator.choice(
                [(1, payer_id), *[(payer_id, payee_id) for payee_id in payee_ids]]
            )

        rows, events, has_deleted = [generate_row() for _ in range(8)], [], False
        for _ in range(8):
            path = ledger.write_file(
                "transfers.csv",
                "from,to,amount\n" + "".join(f"{debit},{credit},1\n" for debit, credit in rows),
            )
            processes = [
                ledger.start_command(
                    "import",
                    "transfers",
                    path,
                    "--name",
                    payer_id,
                    "--decimals",
                    0,
                    "--control-sum",
                    len(rows),
                    "--json",
                )
                for _ in range(generator.choice([1, 1, 3]))
            ]
            outputs = [process.communicate(timeout=60) for process in processes]
            counts["imports"] += len(processes)
            stdout, stderr = outputs[0]
            credits = {
                int(row["account"]): int(row["credits"])
                for row in ledger.read_rows("balance", payer_id, *payee_ids)
            }
            failed_indexes = [int(line) - 2 for line in re.findall(r"line (\d+) failed", stderr)]
            events.append(
                f"{len(processes)} imports of {[credit for _, credit in rows]}: {stdout.strip() or stderr.strip()} "
                f"{re.findall('line ([0-9]+) failed: ([a-z_]+)', stderr)} credits {credits}"
            )
            file_counts = collections.Counter(credit for _, credit in rows)
            reported_counts = collections.Counter(
                credit for index, (_, credit) in enumerate(rows) if index not in failed_indexes
            )
            is_exact = len(processes) == 1 and "id_history_deleted" not in stderr
            for account_id, credit_count in credits.items():
                if credit_count > file_counts[account_id] or (
                    stdout
                    and (
                        credit_count < reported_counts[account_id]
                        or (is_exact and credit_count != reported_counts[account_id])
                    )
                ):
                    print(*events, sep="\n")
                    report_failure(
                        f"expected {reported_counts[account_id]} payments to {account_id}; it has {credit_count}"
                    )
            if not stdout:
                counts[re.sub(r"\d+", "N", stderr.splitlines()[-1])[:70]] += 1
            if "id_history_deleted" in stderr and not has_deleted:
                counts["id_history_deleted without a deletion after the first attempt"] += 1
            if len(processes) == 1:
                for line in re.findall(r"line (\d+) failed: (?:exceeds|credits_frozen)", stderr):
                    if generator.random() < 0.3:
                        rows[int(line) - 2] = generate_row()
            if generator.random() < 0.3:
                rows.insert(generator.randint(0, len(rows)), generate_row())
            action = generator.choice(
                [
                    "freeze",
                    "freeze",
                    "advance",
                    "advance",
                    "reset",
                    "delete",
                    "transfer",
                    "restart",
                    "none",
                ]
            )
            if action == "freeze":
                ledger.run_checked(
                    "update-account",
                    generator.choice(payee_ids),
                    "--credits-frozen",
                    generator.choice(["true", "false"]),
                )
            elif action == "advance" or (action == "reset" and SEED % 4 >= 2):
                hours = generator.choice([1, 13, 25, 72]) * (1 if action == "advance" else -1)
                ledger.move_time(max(0, ledger.offset_s + 3600 * hours))
                action += f" {hours} h"
            elif action == "delete" and generator.random() < 0.5:
                options = generator.choice([[], ["--shorten-id-window"]])
                op = int(ledger.read_rows("trial-balance")[0]["op"]) - generator.choice(
                    [0, 0, 10, 20]
                )
                ledger.run_checked("delete-history", "--before-op", max(1, op), *options)
                has_deleted = True
                action += f" {op} {options}"
            elif action == "transfer":
                ledger.run_command("transfer", "--from", 1, "--to", 2, "--amount", 1)
            elif action == "restart" and generator.random() < 0.3:
                ledger.kill_replicas()
                ledger.start_replicas()
            else:
                continue
            events.append(action)
            counts[action.split()[0]] += 1
    return f"no row was paid twice or misreported: {dict(counts)}"


run_reproduction(main)
