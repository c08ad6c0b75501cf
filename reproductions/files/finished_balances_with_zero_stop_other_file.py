"""Two files of opening balances share a name, and have no account in common. The finished one has a balance of zero. Its
unchanged repetition books nothing, but stops the running import of the other. CONTROL=1 replaces the zero by 1."""

import signal

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

ACCOUNT_IDS = range(10, 100_010)
FIRST_TEXT = f"account,balance\n2,5\n3,{int(IS_CONTROL)}\n"


def main():
    ledger = Ledger([1, 2, 3, *ACCOUNT_IDS], settings="[protocol]\nmax_request_bytes = 4096\n")
    options = ["--name", "migration", "--against", 1]
    check_success(ledger.import_text("balances", FIRST_TEXT, *options))
    text = "account,balance\n" + "".join(f"{account_id},1\n" for account_id in ACCOUNT_IDS)
    second = ledger.start_command(
        "import", "balances", ledger.write_file("second.csv", text), *options
    )
    while ledger.get_balances(ACCOUNT_IDS[0]) == [0]:
        assert second.poll() is None, second.communicate()
    second.send_signal(signal.SIGSTOP)
    try:
        assert ledger.get_balances(ACCOUNT_IDS[-1]) == [0], "the second import has finished"
        check_success(ledger.import_text("balances", FIRST_TEXT, *options))
    finally:
        second.send_signal(signal.SIGCONT)
    errors = second.communicate()[1]
    if second.returncode:
        report_failure(errors)
    return "the second import finished"


run_reproduction(main)
