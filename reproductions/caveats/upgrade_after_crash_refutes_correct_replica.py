"""A ledger of release 0.2.0 crashes and is upgraded, and a correct replica reports other replies and never serves again.

That release stores the reply checksum at any applied op, such as a `Register` entry between the checkpoint and the first
request. The op depends on the batches of the executor, so the test makes several attempts.
CONTROL=1 waits 1.2 s before the crash, so that the stored checksum follows a request.
"""

import os
import signal
import time

from fixture import IS_CONTROL, Cluster, ProductFault, run_test

PREVIOUS_PROGRAM = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "fernhollow")
ATTEMPT_COUNT = 6


def submit_transfers(cluster):
    for _ in range(2):
        cluster.run_command("transfer", "--from", 1, "--to", 2, "--amount", 1)


def check_attempt(attempt_index):
    cluster = Cluster(f"cluster-{attempt_index}", "fernhollow")
    new_program, cluster.program = cluster.program, PREVIOUS_PROGRAM
    cluster.environment["FERNHOLLOW_CONFIG"] = cluster.directory
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    for account_id in (1, 2):
        cluster.run_command("create-account", account_id)
    submit_transfers(cluster)
    # The shutdown takes a checkpoint.
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_replicas([0]).wait_until_ready()
    submit_transfers(cluster)
    time.sleep(1.2 if IS_CONTROL else 0)
    cluster.stop_replicas(range(3))

    cluster.program = new_program
    cluster.start_replicas(range(3))
    for replica in range(3):
        if cluster.run_command("balance", 2, "--replica", replica, check=False).returncode != 0:
            cluster.print_status()
            raise ProductFault(f"replica {replica} does not answer in attempt {attempt_index}")
    cluster.delete_files()


def check_upgrade():
    for attempt_index in range(ATTEMPT_COUNT):
        check_attempt(attempt_index)
    return f"all replicas answer in {ATTEMPT_COUNT} attempts"


run_test(check_upgrade, "an answer from every upgraded replica")
