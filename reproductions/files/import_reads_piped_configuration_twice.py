"""The configuration comes from a pipe, as with `--config <(envsubst < cluster.toml.in)`. An import of transfers reads it twice, gets an
empty text the second time, and pays nothing. CONTROL=1 passes the same text as a regular file."""

import os
import re

from files_support import IS_CONTROL, Ledger, report_failure, report_setup_error, run_reproduction


def run_with_config_text(ledger: Ledger, text: str, *arguments: object) -> tuple[int, str]:
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "w") as pipe:
        pipe.write(text)
    path = ledger.write_file("copy.toml", text) if IS_CONTROL else f"/dev/fd/{read_descriptor}"
    process = ledger.start_command(*arguments, "--config", path, pass_fds=[read_descriptor])
    os.close(read_descriptor)
    output = "".join(process.communicate(timeout=60))
    return process.returncode, output


def main() -> str:
    ledger = Ledger([1, 2])
    with open(ledger.get_config_path()) as file:
        text = file.read()

    def resolve_path(match: re.Match[str]) -> str:
        path = os.path.join(ledger.directory, match[1])
        return f'"{path}"' if match[1] and os.path.exists(path) else match[0]

    text = re.sub(r'"([^"\n]*)"', resolve_path, text)
    exit_code, output = run_with_config_text(ledger, text, "balance", 2)
    if exit_code != 0:
        report_setup_error(f"`balance` does not accept the configuration: {output}")
    path = ledger.write_file("payroll.csv", "from,to,amount\n1,2,5\n")
    arguments = ("import", "transfers", path, "--name", "payroll", "--control-sum", 5)
    exit_code, output = run_with_config_text(ledger, text, *arguments)
    if exit_code != 0:
        report_failure(f"expected exit code 0, as for `balance`; got {exit_code}: {output}")
    assert ledger.get_balances(2) == [5]
    return "the row was paid"


run_reproduction(main)
