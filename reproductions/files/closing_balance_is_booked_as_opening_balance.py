"""`import balances` books the column Balance of a file that also has Opening Balance. Release 0.2.0 refused the file.
CONTROL=1 calls the other column Closing Balance."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2])
    text = f"Account,Opening Balance,Movement,{'Closing ' * IS_CONTROL}Balance\n2,500,-300,200\n"
    result = ledger.import_text("balances", text, "--name", "opening", "--against", 1)
    if result.returncode == 0 and ledger.get_balances(2) != [500]:
        report_failure(f"the opening balance is {ledger.get_balances(2)} instead of [500]")
    return "the file was refused, or its opening balance was booked"


run_reproduction(main)
