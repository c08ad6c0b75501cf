#!/usr/bin/env python3
"""An import panics between its batches if it cannot write a declined row's line to stderr, as in `2>&1 | head -n 1`.

CONTROL=1 keeps the pipe open.
"""

import subprocess

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

ROW_COUNT = 200_000


def main():
    ledger = Ledger([1, 2])
    text = "from,to,amount\n" + "".join(
        f"1,{2 if index % 50_000 else 99},1\n" for index in range(ROW_COUNT)
    )
    process = ledger.start_command(
        "import",
        "transfers",
        ledger.write_file("payroll.csv", text),
        "--name",
        "payroll",
        "--decimals",
        0,
        "--control-sum",
        ROW_COUNT,
        stderr=subprocess.STDOUT,
    )
    print(process.stdout.read() if IS_CONTROL else process.stdout.readline(), end="")
    process.stdout.close()
    exit_code = process.wait(timeout=60)
    message = (
        f"expected exit code 1 or 141; got {exit_code}, "
        f"with {ledger.get_balances(2)[0]} of {ROW_COUNT - 4} valid rows paid"
    )
    if exit_code not in (1, 141, -13):
        report_failure(message)
    return message


run_reproduction(main)
