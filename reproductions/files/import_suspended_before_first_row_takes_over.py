"""An import is suspended while it checks its file. The user removes rows and repeats the command, which exits with 0. When the
first command continues, it takes over from the later one, and pays the removed rows.
CONTROL=1 suspends the first command after a quarter of its rows."""

import signal
import time

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

ROW_COUNT, KEPT_ROW_COUNT = 400_000, 300_000


def format_rows(row_count):
    rows = (f"1,2,1,{index + 1},salary\n" for index in range(row_count))
    return "from,to,amount,reference,memo\n" + "".join(rows)


def main():
    ledger = Ledger([1, 2], settings="[protocol]\nmax_request_bytes = 16384\n")
    path = ledger.write_file("first.csv", format_rows(ROW_COUNT))
    first = ledger.start_command("import", "transfers", path, "--name", "payroll")
    assert "is ignored" in first.stderr.readline()
    while IS_CONTROL and ledger.get_balances(2)[0] <= ROW_COUNT - KEPT_ROW_COUNT:
        assert first.poll() is None, first.communicate()
    first.send_signal(signal.SIGSTOP)
    try:
        time.sleep(1)
        assert ledger.get_balances(2)[0] <= KEPT_ROW_COUNT * IS_CONTROL
        text = format_rows(KEPT_ROW_COUNT)
        check_success(ledger.import_text("transfers", text, "--name", "payroll"))
    finally:
        first.send_signal(signal.SIGCONT)
    print("first import:", *first.communicate(), "exit code", first.returncode)
    [balance] = ledger.get_balances(2)
    if balance != KEPT_ROW_COUNT:
        report_failure(f"the later command has {KEPT_ROW_COUNT} rows, and {balance} were paid")
    return "the first import stopped"


run_reproduction(main)
