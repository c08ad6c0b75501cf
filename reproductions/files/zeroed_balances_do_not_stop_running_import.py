"""An import of balances is suspended, and the balances that it has not booked are corrected to zero. The repetition exits
with 0, but does not take over, so the first command books the earlier values when it continues.
CONTROL=1 removes those rows instead."""

import signal
import time

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

ROW_COUNT = 100_000
OPTIONS = ("--name", "migration", "--against", 1)


def format_rows(balances):
    rows = (f"{account_id},{balance}\n" for account_id, balance in enumerate(balances, 2))
    return "account,balance\n" + "".join(rows)


def main():
    ledger = Ledger(range(1, ROW_COUNT + 2), settings="[protocol]\nmax_request_bytes = 4096\n")
    path = ledger.write_file("first.csv", format_rows([1] * ROW_COUNT))
    first = ledger.start_command("import", "balances", path, *OPTIONS)
    while ledger.get_balances(1) == [0]:
        assert first.poll() is None, first.communicate()
    first.send_signal(signal.SIGSTOP)
    try:
        time.sleep(2)
        booked_count = -ledger.get_balances(1)[0]
        assert booked_count < ROW_COUNT, "the first import has finished"
        zero_count = 0 if IS_CONTROL else ROW_COUNT - booked_count
        text = format_rows([1] * booked_count + [0] * zero_count)
        check_success(ledger.import_text("balances", text, *OPTIONS))
    finally:
        first.send_signal(signal.SIGCONT)
    print("first import:", *first.communicate(), "exit code", first.returncode)
    booked_sum = -ledger.get_balances(1)[0]
    if booked_sum != booked_count:
        report_failure(
            f"the latest accepted file has the sum {booked_count}, and {booked_sum} was booked"
        )
    return "the first import stopped"


run_reproduction(main)
