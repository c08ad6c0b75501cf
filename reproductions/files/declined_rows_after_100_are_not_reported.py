#!/usr/bin/env python3
"""An import names only its first 100 declined rows, in every format and in every repetition.

CONTROL=1 has 100 declined rows instead of 150.
"""

import re

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2])
    declined_count = 100 if IS_CONTROL else 150
    lines = (
        ["from,to,amount"]
        + ["1,2,5"] * 2000
        + [f"1,{50000 + index},5" for index in range(declined_count)]
    )
    options = ["--name", "payroll", "--decimals", 0, "--control-sum", 5 * (len(lines) - 1)]
    numbers = set()
    for format_options in [[], ["--json"], ["--csv"]]:
        result = ledger.import_text("transfers", "\n".join(lines) + "\n", *options, *format_options)
        numbers |= set(map(int, re.findall(r"\b\d+\b", result.stdout + result.stderr)))
    if "rows failed" in result.stderr and re.search(r" --[a-z]", result.stderr):
        return (
            "expected every declined row, or an option that lists them; the error names an option"
        )
    reported_count = len(numbers & set(range(2002, 2002 + declined_count)))
    message = f"expected the line numbers of {declined_count} declined rows; three runs named {reported_count} of them"
    if reported_count != declined_count:
        report_failure(message)
    return message


run_reproduction(main)
