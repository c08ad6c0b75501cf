"""Three further triggers of break-import-7. The second file omits the paid row, and has a corrected row that equals it.
CONTROL=1 keeps the paid row."""

from files_support import IS_CONTROL, report_failure, run_reproduction
from upgrade_support import OldLedger

HEADER = "invoice,from,to,amount\n"
CASES = [
    ("old", HEADER, "7001,1,2,100\n", "7002,1,22,100\n", "7002,1,2,100\n"),
    (
        "appended",
        HEADER,
        "7001,1,2,100\n",
        "7002,1,22,100\n",
        "7002,1,2,100\n7003,1,3,5\n",
    ),
    (
        "no-invoice",
        "from,to,amount\n",
        "1,2,100\n",
        "1,22,100\n1,33,5\n",
        "1,2,100\n1,3,5\n",
    ),
]


def main():
    ledger, failures = OldLedger([1, 2, 3]), []
    for name, header, paid_row, declined_rows, corrected_rows in CASES:
        [balance] = ledger.get_balances(2)
        ledger.import_text("transfers", header + paid_row + declined_rows, "--name", name)
        if name == "old":
            ledger.upgrade_replicas()
        result = ledger.import_text(
            "transfers", header + paid_row * IS_CONTROL + corrected_rows, "--name", name
        )
        if result.returncode == 0 and ledger.get_balances(2) != [balance + 200]:
            failures.append(name)
    if failures:
        report_failure(f"a corrected row is unpaid with exit code 0: {failures}")
    return "each file was refused or paid"


run_reproduction(main)
