"""Two ditto marks in a column before the accounts join two rows. The import omits the first with exit code 0 if it has a quoted
comma. CONTROL=1 omits that comma."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3, 4])
    payee = "John Smith" if IS_CONTROL else "Smith, John"
    text = f'payee,memo,from,to,amount\nBolt,rent,1,2,5\n"{payee}",",1,3,6\nAcme,",1,4,7\n'
    result = ledger.import_text("transfers", text, "--name", "rent")
    balances = ledger.get_balances(2, 3, 4)
    if balances != ([5, 6, 7] if result.returncode == 0 else [0, 0, 0]):
        report_failure(f"exit code {result.returncode} with the balances {balances}")
    return "the file was paid in full or refused"


run_reproduction(main)
