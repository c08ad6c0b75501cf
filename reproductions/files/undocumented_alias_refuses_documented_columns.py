#!/usr/bin/env python3
"""A file with all documented columns is refused, because a further column has an undocumented alias as its name.

Each file is compared with one whose further column has another name. CONTROL=1 uses that name in both.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    refused_headers = []
    for kind, alias, text, options in [
        ("transfers", "Date", "{},Value Date,From,To,Amount\n2027-01-08,2027-01-11,1,2,500\n", []),
        ("balances", "ID", "{},Account,Balance\n1,3,500\n", ["--against", 1]),
    ]:
        options = ["--name", kind, "--decimals", 0, "--control-sum", 500, *options]
        results = [
            ledger.import_text(kind, text.format(name), *options)
            for name in ["Other", "Other" if IS_CONTROL else alias]
        ]
        if results[0].returncode == 0 and results[1].returncode != 0:
            refused_headers.append(text.format(alias).splitlines()[0])
    message = (
        f"expected that the documented column takes precedence; refused headers: {refused_headers}"
    )
    if refused_headers:
        report_failure(message)
    return message


run_reproduction(main)
