"""`trial-balance --at-time` accepts a time that log time has not reached, and its answer for that time changes later.

The clock of the machine that runs the commands is 2 s ahead. The replicas' clocks are correct. The commands read the totals and
the statement of a cutoff that has just passed on their machine, and repeat that later. With CONTROL=1, their clock is correct.
"""

import csv
import time

from holds_support import IS_CONTROL, STORAGE_SETTINGS, Cluster, report_failure, run_reproduction


def main():
    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    offset_s = 0 if IS_CONTROL else 2
    cluster.set_clock_offset(offset_s, ["commands"])
    for account_id in (1, 2):
        cluster.run_checked("create-account", account_id)

    def read_column(name, *arguments):
        """Returns None if the command refuses."""
        result = cluster.run_command(*arguments, "--csv")
        return (
            [int(row[name]) for row in csv.DictReader(result.stdout.splitlines())]
            if result.returncode == 0
            else None
        )

    cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 100)
    cutoff_ns = time.time_ns() + offset_s * 10**9
    first_totals = read_column("credits", "trial-balance", "--at-time", cutoff_ns)
    first_rows = read_column("credit", "statement", 2, "--to-time", cutoff_ns)
    cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 7)
    time.sleep(3)
    cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 1000)
    later_totals = read_column("credits", "trial-balance", "--at-time", cutoff_ns)
    next_rows = read_column("credit", "statement", 2, "--from-time", cutoff_ns)
    assert later_totals and next_rows
    message = (
        f"expected a refusal or equal totals for one --at-time; trial-balance gave {first_totals} and later {later_totals}, "
        f"and the consecutive statements of the transfers [100, 7, 1000] had {first_rows} and {next_rows}"
    )
    if first_totals not in (None, later_totals):
        report_failure(message)
    return message


run_reproduction(main)
