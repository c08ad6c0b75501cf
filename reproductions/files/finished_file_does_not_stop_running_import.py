"""An import is suspended, and the rows that it has not paid are removed from its file. The repetition exits with 0, but does not
take over, so the first command pays the removed rows when it continues. CONTROL=1 keeps one unpaid row in the file."""

import signal
import time

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

ROW_COUNT = 200_000


def format_rows(row_count):
    return "from,to,amount,reference\n" + "".join(f"1,2,1,{n + 1}\n" for n in range(row_count))


def main():
    ledger = Ledger([1, 2], settings="[protocol]\nmax_request_bytes = 4096\n")
    path = ledger.write_file("first.csv", format_rows(ROW_COUNT))
    first = ledger.start_command("import", "transfers", path, "--name", "payroll")
    while ledger.get_balances(2)[0] <= ROW_COUNT // 2:
        assert first.poll() is None, first.communicate()
    first.send_signal(signal.SIGSTOP)
    try:
        time.sleep(2)
        [paid_count] = ledger.get_balances(2)
        assert paid_count < ROW_COUNT - 1, "the first import has finished"
        row_count = paid_count + IS_CONTROL
        check_success(ledger.import_text("transfers", format_rows(row_count), "--name", "payroll"))
    finally:
        first.send_signal(signal.SIGCONT)
    print("first import:", *first.communicate(), "exit code", first.returncode)
    [balance] = ledger.get_balances(2)
    if balance != row_count:
        report_failure(f"the latest accepted file has {row_count} rows, and {balance} were paid")
    return "the first import stopped"


run_reproduction(main)
