"""files-17 for a name that release 0.2.0 began: a file with only the declined row pays nothing and exits with 0.
CONTROL=1 begins the name with the new command."""

from files_support import IS_CONTROL, report_failure, run_reproduction
from upgrade_support import OldLedger


def main():
    ledger = OldLedger([1, 2])
    ledger.run_checked("create-account", 6, "--no-overdraft")
    ledger.run_checked("transfer", "--from", 1, "--to", 6, "--amount", 100)
    if IS_CONTROL:
        ledger.upgrade_replicas()
    options = ["--name", "rent", "--no-control-sum", "--ignore-column", "invoice"]
    text = "invoice,from,to,amount\nA,6,2,100\nB,6,2,100\n"
    ledger.import_text("transfers", text, *(options if IS_CONTROL else options[:2]))
    ledger.upgrade_replicas()
    ledger.run_checked("transfer", "--from", 1, "--to", 6, "--amount", 100)
    result = ledger.import_text("transfers", "invoice,from,to,amount\nB,6,2,100\n", *options)
    if result.returncode == 0 and ledger.get_balances(2) != [200]:
        report_failure("invoice B is unpaid, and the exit code is 0")
    result = ledger.import_text("transfers", text, *options)
    if result.returncode != 0 or ledger.get_balances(2) != [200]:
        report_failure("the whole file did not pay invoice B")
    return "the file was refused or paid"


run_reproduction(main)
