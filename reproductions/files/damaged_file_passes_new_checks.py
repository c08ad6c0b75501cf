"""Three damaged files that the new checks accept. CONTROL=1 imports the intact files."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger, failures = Ledger([1, 2, 3]), []

    def check_file(name, kind, intact, damaged, expected, *options):
        [balance] = ledger.get_balances(2)
        result = ledger.import_text(
            kind, intact if IS_CONTROL else damaged, "--name", name, *options
        )
        paid = ledger.get_balances(2)[0] - balance
        if result.returncode == 0 and paid != expected:
            failures.append(f"{name}: {paid} instead of {expected}")

    check_file(
        "header",
        "transfers",
        "from,to,amount,memo\n1,2,5,a\n1,2,7,b\n",
        'from,to,amount,"memo\n1,2,5,a"\n1,2,7,b\n',
        12,
    )
    text = "from;to;amount\n1;2;1.000\n1;2;7.000.000\n"
    check_file(
        "groups",
        "transfers",
        text,
        text[:-5],
        7_001_000_000,
        "--decimals",
        3,
        "--decimal-mark",
        ",",
    )
    check_file(
        "zero-sum",
        "balances",
        "account,balance\n2,5\n3,-5\n",
        "account,balance\n",
        5,
        "--against",
        1,
        "--control-sum",
        0,
    )
    if failures:
        report_failure("; ".join(failures))
    return "each file was refused or paid in full"


run_reproduction(main)
