#!/usr/bin/env python3
"""An import reports that it "stopped at line N", prints no counts, and pays up to 24,000 rows after that line.

Rows with a unique reference reach the replica's memory limit, and the plain rows in the batches that are already in flight execute.
CONTROL=1 sets no memory limit.
"""

import re

from files_support import IS_CONTROL, Ledger, report_failure, report_setup_error, run_reproduction

ROW_COUNT = 800_000
BATCH_SIZE = 8_000


def main():
    ledger = Ledger([1, 2], settings="" if IS_CONTROL else "memory_limit_mib = 128\n")
    text = "from,to,unique_reference,user_data,amount\n" + "".join(
        f"1,2,{'' if index // BATCH_SIZE % 2 else index + 2},{index + 2},1\n"
        for index in range(ROW_COUNT)
    )
    result = ledger.import_text(
        "transfers",
        text,
        "--name",
        "payments",
        "--decimals",
        0,
        "--control-sum",
        ROW_COUNT,
        "--json",
    )
    if not IS_CONTROL and "memory_limit_reached" not in result.stderr:
        report_setup_error("the import did not reach the memory limit")
    match = re.search(r"stopped at line (\d+)", result.stderr)
    if not match or "may have" in result.stderr:
        return "expected no payment after a reported stop; the import reported no such stop"
    stop_line = int(match[1])
    first_op = int(ledger.read_rows("trial-balance")[0]["op"]) - 10
    paid_lines = [
        int(row["user_data"])
        for row in ledger.read_rows("export", "--from-op", first_op)
        if row["result"] == "ok"
    ]
    late_count = sum(line >= stop_line for line in paid_lines)
    message = f"expected no payment from line {stop_line} on, where the import stopped; {late_count} such rows are paid"
    if late_count:
        report_failure(message)
    return message


run_reproduction(main)
