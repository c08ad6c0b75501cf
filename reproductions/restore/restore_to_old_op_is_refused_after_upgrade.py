"""A ledger of da86d9a9 is upgraded, backed up to its previous location, and restored to an op of da86d9a9.

Guarantee 13 says that such data causes only a warning. CONTROL=1 omits the backup after the upgrade.
"""

import os
import re
import subprocess

from support import IS_CONTROL, ProductFault, create_cluster, run_script, wait_until

LOAD_SOURCE = """
import sys
from vsrlog.ledger import LedgerClient, Transfer, generate_transfer_id
with LedgerClient.connect(sys.argv[1]) as ledger:
    for _ in range(40):
        ledger.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1 + index, 1) for index in range(8000)])
"""


def run_scenario(directory):
    cluster, backups = (
        create_cluster(directory / "original", "fernhollow", "da86d9a9"),
        directory / "backups",
    )
    cluster.create_files(3, "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    for account_id in (1, 2):
        cluster.run_checked("create-account", account_id)
    op = re.search(
        r"at op (\d+)", cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 5)
    )[1]
    cluster.run_checked("backup", "create", backups, "--replica", 1)
    subprocess.run(
        [
            f"{os.environ['RELEASES_DIR']}/da86d9a9/venv/bin/python",
            "-c",
            LOAD_SOURCE,
            cluster.config_path,
        ],
        check=True,
    )
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    if not IS_CONTROL:
        cluster.run_checked("backup", "create", backups, "--replica", 1)
    cluster.stop_replicas()

    restored = create_cluster(directory / "restored", "fernhollow")
    result = restored.run_command("restore", backups, restored.directory, "--to-op", op)
    print(f"restore: exit code {result.returncode}, {result.stderr.strip()!r}")
    if result.returncode != 0:
        return None
    restored.start_replicas(0, 1, 2)
    if not wait_until(lambda: restored.replicas[0].poll() is not None, 4):
        return restored.wait_until_ready()
    error = restored.read_log(0).strip().splitlines()[-1]
    print(error)
    # A refusal is acceptable unless it asks for the earlier binary, which cannot open the new directories.
    if "start the binary that executed them" in error:
        raise ProductFault(
            "expected only a warning for ops of da86d9a9, but the replicas exit and ask for that release's binary"
        )


run_script(run_scenario)
