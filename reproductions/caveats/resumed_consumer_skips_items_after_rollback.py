"""All disks return to snapshots, and a consumer resumes after the last item that it has read.

It passes the `position` of that item to `fernhollow export --after` or `vsrlog tail --after`.
The consumer must get every later item or an error. CONTROL=1 leaves out the rollback.
"""

import json
import shutil
import signal
import subprocess

from fixture import IS_CONTROL, Cluster, ProductFault, check_cases, join_path, run_test


def check_consumer(case):
    is_ledger = case == "export"
    cluster = Cluster(case, "fernhollow" if is_ledger else "vsrlog").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    for account in (1, 2) if is_ledger else ():
        cluster.run_command("create-account", account)

    def write_items(numbers):
        for number in numbers:
            cluster.run_command(
                *(("transfer", "--from", 1, "--to", 2, "--amount") if is_ledger else ("append",)),
                number,
            )

    write_items([1])
    cluster.stop_replicas(range(3), signal.SIGTERM)
    subprocess.run(
        ["cp", "-a", "--sparse=always", cluster.directory, join_path("snapshot")], check=True
    )
    cluster.start_replicas(range(3)).wait_until_ready()
    write_items(range(10, 15))
    last_item = json.loads(cluster.run_command(case, "--json").stdout.splitlines()[-1])
    cluster.cut_power()
    shutil.rmtree(join_path("snapshot") if IS_CONTROL else cluster.directory)
    if not IS_CONTROL:
        shutil.move(join_path("snapshot"), cluster.directory)
    cluster.start_replicas(range(3)).wait_until_ready()
    write_items(range(100, 110))
    result = cluster.run_command(case, "--json", "--after", last_item["position"], check=False)
    cluster.delete_files()
    numbers = [
        int(json.loads(line)["amount" if is_ledger else "text"])
        for line in result.stdout.splitlines()
    ]
    if result.returncode == 0 and (skipped_numbers := sorted(set(range(100, 110)) - set(numbers))):
        raise ProductFault(
            f"it skips {skipped_numbers}, with exit code 0 and the error text {result.stderr!r}"
        )
    return f"it gets {len(numbers)} items, with exit code {result.returncode}"


run_test(lambda: check_cases(check_consumer, ["export", "tail"]), "all 10 new items or an error")
