"""Runs fernhollow replicas on loopback with their data under $TMPDIR, and drives them with the commands only."""

import csv
import io
import os
import signal
import subprocess
import sys
import traceback

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ledger"))

try:
    from cluster_support import IS_CONTROL, Cluster, report_failure, report_setup_error  # noqa: F401
except ImportError:
    traceback.print_exc()
    sys.exit(2)

# These settings only reduce the disk space that a reproduction needs.
STORAGE_SETTINGS = "[storage]\nsegment_size_mib = 8\nlog_retention_mib = 8\n"


class Ledger(Cluster):
    def __init__(self, account_ids=(), replica_count=1, settings="", base_port=27400, **options):
        super().__init__(
            base_port, STORAGE_SETTINGS + settings, replica_count=replica_count, **options
        )
        self.start_replicas()
        if account_ids:
            text = "account\n" + "".join(f"{account_id}\n" for account_id in account_ids)
            self.run_checked("import", "accounts", self.write_file("initial-accounts.csv", text))

    def write_file(self, name, text):
        path = os.path.join(self.work_directory, name)
        with open(path, "w", newline="") as file:
            file.write(text)
        return path

    def import_text(self, kind, text, *options):
        """Runs `fernhollow import KIND` on a file with `text`, and prints the end of its output."""
        result = self.run_command("import", kind, self.write_file(f"{kind}.csv", text), *options)
        lines = result.stderr.splitlines()[-4:] + result.stdout.splitlines()[-2:]
        print(
            f"import {kind} {' '.join(map(str, options))}: exit code {result.returncode}",
            *lines,
            sep="\n    ",
        )
        return result

    def start_command(self, *arguments, **options):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
        return subprocess.Popen(
            [self.binary, *map(str, arguments)],
            env=self.get_environment("commands"),
            stdin=subprocess.DEVNULL,
            text=True,
            **options,
        )

    def read_rows(self, *arguments):
        return list(csv.DictReader(io.StringIO(self.run_checked(*arguments, "--csv"))))

    def get_balances(self, *account_ids):
        return [int(row["balance"]) for row in self.read_rows("balance", *account_ids)]

    def has_account(self, account_id):
        return any(row["account"] == str(account_id) for row in self.read_rows("export-accounts"))


def check_success(result):
    if result.returncode != 0:
        report_setup_error(
            f"a command without the trigger exited with {result.returncode}: {result.stderr}"
        )


def run_reproduction(main):
    """Runs `main`, which returns the message for exit code 0. An exception gives exit code 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        message = main()
    except Exception:
        traceback.print_exc()
        report_setup_error("unexpected exception")
    print(f"PASS: {message}")
