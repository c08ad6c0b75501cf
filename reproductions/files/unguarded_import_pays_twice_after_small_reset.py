"""The replicas have release 0.2.0, and their clocks are 70 s ahead. An import waits for its reader of standard error, as in
`2>&1 | less`. The operator runs `reset-time`, and repeats the import. 12 s later, the first run continues and pays the rows again.
CONTROL=1 omits the wrong clocks."""

import time

from files_support import IS_CONTROL, report_failure, run_reproduction
from upgrade_support import NEW_BINARY, OldLedger

ROW_COUNT = 20_000


def main():
    ledger = OldLedger([1, 2], replica_count=3)
    ledger.move_time(0 if IS_CONTROL else 70)
    ledger.binary = NEW_BINARY
    path = ledger.write_file(
        "payroll.csv", "from,to,amount\n" + "1,9,1\n" * 2000 + "1,2,1\n" * ROW_COUNT
    )
    first_run = ledger.start_command("import", "transfers", path, "--name", "payroll")
    first_run.stderr.readline()
    ledger.move_time(0)
    print(
        "second run:", ledger.run_command("import", "transfers", path, "--name", "payroll").stdout
    )
    time.sleep(12)
    output, error = first_run.communicate()
    print("first run:", output, error.splitlines()[-1])
    print("third run:", ledger.run_command("import", "transfers", path, "--name", "payroll").stdout)
    [balance] = ledger.get_balances(2)
    if balance != ROW_COUNT:
        report_failure(f"{ROW_COUNT} rows made {balance} payments")
    return "each row was paid once"


run_reproduction(main)
