#!/usr/bin/env python3
"""After `reset-time`, two overlapping repetitions of one unchanged file both pay its remaining rows.

An import is interrupted. The clocks are then three days ahead for one transfer, and are corrected. The next repetition still reads
the id window of the wrong time, and moves its rows to a second attempt. A repetition that overlaps it uses the first attempt.
CONTROL=1 leaves out the wrong time.
"""

import signal
import time

from files_support import IS_CONTROL, Ledger, report_failure, report_setup_error, run_reproduction

ROW_COUNT = 600_000


def start_import(ledger, client, arguments):
    """Returns the process as soon as it has paid a row."""

    def get_credits():
        return client.lookup_accounts([2]).results[0].credits

    initial_credits, deadline = get_credits(), time.monotonic() + 40
    process = ledger.start_command(*arguments)
    while get_credits() == initial_credits and process.poll() is None:
        if time.monotonic() > deadline:
            process.kill()
            report_setup_error("the import paid no row within 40 s")
    return process


def main():
    from vsrlog.ledger import LedgerClient

    ledger = Ledger([1, 2, 3])
    path = ledger.write_file(
        "payroll.csv",
        "from,to,reference,amount\n"
        + "".join(f"1,2,{index + 1},1\n" for index in range(ROW_COUNT)),
    )
    arguments = [
        "import",
        "transfers",
        path,
        "--name",
        "payroll",
        "--decimals",
        0,
        "--control-sum",
        ROW_COUNT,
        "--timeout-ms",
        60_000,
    ]
    with LedgerClient.connect(ledger.get_config_path()) as client:
        process = start_import(ledger, client, arguments)
        process.kill()
        process.wait()
        ledger.move_time(0 if IS_CONTROL else 3 * 86400)
        ledger.run_checked("transfer", "--from", 1, "--to", 3, "--amount", 1)
        ledger.move_time(0)
        if ledger.get_balances(2) == [ROW_COUNT]:
            report_setup_error("the first import ended before its interruption")
        process = start_import(ledger, client, arguments)
        try:
            # The pause only makes the overlap independent of the machine's speed.
            process.send_signal(signal.SIGSTOP)
            result = ledger.run_command(*arguments)
            process.send_signal(signal.SIGCONT)
            print(
                "first repetition:",
                *process.communicate(timeout=60),
                "second repetition:",
                result.stdout + result.stderr,
                end="",
            )
        finally:
            process.kill()
    [balance] = ledger.get_balances(2)
    message = f"expected at most {ROW_COUNT} payments for {ROW_COUNT} distinct rows; the ledger has {balance}"
    if balance > ROW_COUNT:
        report_failure(message)
    return message


run_reproduction(main)
