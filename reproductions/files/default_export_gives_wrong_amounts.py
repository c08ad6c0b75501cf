#!/usr/bin/env python3
"""Without --json or --csv, `export` and `lookup-transfer` print numbers that a double cannot represent.

CONTROL=1 passes --json.
"""

import json

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def read_json_lines(ledger, *arguments):
    """Returns no rows if the command refuses to print them without an explicit format."""
    result = ledger.run_command(*arguments, *(["--json"] if IS_CONTROL else []))
    if result.returncode != 0:
        ledger.run_checked(*arguments, "--json")
        return []
    return [json.loads(line) for line in result.stdout.splitlines()]


def main():
    ledger = Ledger([1, 2, 3])
    failures = []
    transfer_id = ledger.read_rows("transfer", "--from", 1, "--to", 2, "--amount", 2**53 + 1)[0][
        "id"
    ]
    for arguments in [["export"], ["lookup-transfer", transfer_id]]:
        for row in read_json_lines(ledger, *arguments):
            failures += [
                f"a double reads {arguments[0]}'s {name} {value} as {int(float(value))}"
                for name, value in row.items()
                if isinstance(value, int) and int(float(value)) != value
            ]
    if failures:
        report_failure("expected exact amounts or a refusal; " + "; ".join(failures))
    return "expected exact amounts or a refusal; no amount was wrong"


run_reproduction(main)
