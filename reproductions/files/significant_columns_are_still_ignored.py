"""The manual refuses "an unknown column whose name or values state a currency, a direction, a status". These files have one, and are
paid with exit code 0. CONTROL=1 names that column `status`."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

CASES = [
    ("transfers", "From,To,Amount,{}\n1,2,5,approved\n1,3,7,cancelled\n", "PaymentStatus"),
    ("transfers", "From,To,Amount,{}\n1,2,5,approved\n1,3,7,cancelled\n", "State"),
    ("transfers", "From,To,Amount,{}\n1,2,5,D\n1,3,7,C\n", "Debit/Credit Indicator"),
    ("transfers", "From,To,Amount,{}\n1,2,5,D\n1,3,7,C\n", "CreditDebitIndicator"),
    ("transfers", "From,To,Amount,{}\n1,2,5,EUR\n1,3,7,ISK\n", "InstdAmtCcy"),
    ("transfers", "From,To,Amount,{}\n1,2,5,EUR\n1,3,7,USD\n1,3,7,PHP\n", "Valuta"),
    ("balances", "Account,Balance,{}\n2,5,D\n3,7,C\n", "Type"),
    ("balances", "Account,Balance,{}\n2,5,Dr.\n3,7,Cr.\n", "Type"),
    ("balances", "Account,Balance,{}\n2,5,Debit\n3,7,Credit\n4,0,-\n", "Side"),
]


def main():
    ledger, accepted = Ledger([1, 2, 3, 4]), []
    for index, (kind, text, name) in enumerate(CASES):
        text = text.format("status" if IS_CONTROL else name)
        options = ["--against", 1] if kind == "balances" else []
        if ledger.import_text(kind, text, "--name", index, *options).returncode == 0:
            accepted.append(text)
    if accepted:
        report_failure(f"{len(accepted)} files were paid: {accepted}")
    return "each file was refused"


run_reproduction(main)
