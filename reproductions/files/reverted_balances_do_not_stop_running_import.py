"""A finished file of balances is extended with wrong rows, and imported again. That import is suspended, and the user
repeats the command with the original file. It exits with 0 without taking over, so the wrong rows are still booked.
CONTROL=1 also reverses the order of the original rows."""

import signal
import time

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

ACCOUNT_IDS = range(10, 100_010)
ROWS = ["2,5\n", "3,6\n"]
HEADER = "account,balance\n"


def main():
    ledger = Ledger([1, 2, 3, *ACCOUNT_IDS], settings="[protocol]\nmax_request_bytes = 4096\n")
    options = ["--name", "migration", "--against", 1]
    check_success(ledger.import_text("balances", HEADER + "".join(ROWS), *options))
    text = HEADER + "".join(ROWS + [f"{account_id},1\n" for account_id in ACCOUNT_IDS])
    second = ledger.start_command(
        "import", "balances", ledger.write_file("second.csv", text), *options
    )
    while ledger.get_balances(ACCOUNT_IDS[0]) == [0]:
        assert second.poll() is None, second.communicate()
    second.send_signal(signal.SIGSTOP)
    try:
        time.sleep(2)
        assert ledger.get_balances(ACCOUNT_IDS[-1]) == [0], "the second import has finished"
        text = HEADER + "".join(reversed(ROWS) if IS_CONTROL else ROWS)
        check_success(ledger.import_text("balances", text, *options))
        expected_sum = -ledger.get_balances(1)[0]
    finally:
        second.send_signal(signal.SIGCONT)
    print("second import:", *second.communicate(), "exit code", second.returncode)
    booked_sum = -ledger.get_balances(1)[0]
    if booked_sum != expected_sum:
        report_failure(f"{booked_sum - expected_sum} rows were booked after the later command")
    return "the second import stopped"


run_reproduction(main)
