"""Four workers import different files of balances under one name, and each repeats its command until it succeeds. Each command fences
an attempt that began while it checked its file, and stops itself too, so none books a row. CONTROL=1 runs the workers one after the other."""

import time
from concurrent.futures import ThreadPoolExecutor

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

ROW_COUNT = 20_000
WORKER_COUNT = 4
MAX_COMMAND_COUNT = 10


def main() -> str:
    ledger = Ledger(range(1, 2 + WORKER_COUNT * ROW_COUNT))

    def import_until_success(worker: int) -> list[str]:
        first_id = 2 + worker * ROW_COUNT
        rows = "".join(f"{first_id + index},1\n" for index in range(ROW_COUNT))
        path = ledger.write_file(f"branch-{worker}.csv", "account,balance\n" + rows)
        errors: list[str] = []
        while len(errors) < MAX_COMMAND_COUNT:
            result = ledger.run_command(
                "import", "balances", path, "--name", "migration", "--against", 1
            )
            if result.returncode == 0:
                break
            errors.append(result.stderr)
        return errors

    start_s = time.monotonic()
    with ThreadPoolExecutor(1 if IS_CONTROL else WORKER_COUNT) as executor:
        errors = list(executor.map(import_until_success, range(WORKER_COUNT)))
    counts = [len(worker_errors) for worker_errors in errors]
    message = f"failed commands: {counts}; booked rows: {-ledger.get_balances(1)[0]}; {time.monotonic() - start_s:.1f} s"
    if MAX_COMMAND_COUNT in counts:
        report_failure(f"{message}; {max(errors, key=len)[-1]}")
    return message


run_reproduction(main)
