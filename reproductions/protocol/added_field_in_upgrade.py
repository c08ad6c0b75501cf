"""An upgrade adds a field to a state or a reply, and the previous binary returns.

That binary refuses a checkpoint with the new field, and then continues with an empty directory.

An empty field stops no replica. A field with a value is changed logic, so a single upgraded replica stops,
and an upgraded majority with other replies or another state needs `keep-state`.
CONTROL=1 upgrades to another executable with the same types. Needs added_fields.rs.
"""

import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from support import IS_CONTROL, Cluster, ProductFault, join_path, processes, run_test, wait_until

REPLICAS = range(3)
# The environment of a call that is repeated, or that is expected to fail.
SHORT_TIMEOUT = {"VSRLOG_TIMEOUT_MS": "5000"}


class Upgrade:
    """A cluster of the old release with one checkpoint, and the record of its clients."""

    def __init__(self, name: str, has_load: bool) -> None:
        self.cluster = Cluster(name, "added_fields", RELEASE="old")
        self.cluster.create_files(len(REPLICAS), toml="[storage]\nsegment_size_mib = 8")
        self.old_program = self.cluster.program
        self.new_program = join_path("new_program")
        if not Path(self.new_program).exists():
            with open(shutil.copy(self.old_program, self.new_program), "ab") as file:
                file.write(b"\0")
        self.record_path = Path(join_path(f"{name}.record"))
        self.client_count = 0
        self.cluster.start_replicas(REPLICAS).wait_until_ready()
        self.submit_job()
        self.take_checkpoint()
        self.load = self.start_client(10**6) if has_load else None

    def start_client(self, job_count: int) -> subprocess.Popen[bytes]:
        self.client_count += 1
        command = [self.old_program, "submit", str(self.client_count * 10**6), str(job_count)]
        with self.record_path.open("a") as record:
            client = subprocess.Popen(command, stdout=record, env=self.cluster.environment)
        processes.append(client)
        return client

    def submit_job(self) -> None:
        if self.start_client(1).wait() != 0:
            self.cluster.print_status()
            raise ProductFault("the cluster refuses a request")

    def start_release(self, replica: int, release: str) -> None:
        self.cluster.program = self.old_program if release == "old" else self.new_program
        self.cluster.start_replica(replica, RELEASE="old" if IS_CONTROL else release)
        self.cluster.program = self.old_program

    def downgrade_replica(self, replica: int) -> bool:
        """Start the old binary, and return whether it has refused the checkpoint."""
        cluster = self.cluster
        log_size = len(cluster.read_log(replica))
        self.start_release(replica, "old")
        wait_until(
            lambda: not cluster.is_running(replica) or cluster.read_from(replica, **SHORT_TIMEOUT),
            20,
        )
        is_refused = "the type has no field `fee`" in cluster.read_log(replica)[log_size:]
        if is_refused:
            cluster.stop_replicas([replica])
            shutil.rmtree(cluster.get_data_directory(replica))
            Path(cluster.get_data_directory(replica)).mkdir()
            self.start_release(replica, "old")
        return is_refused

    def check_ready(self) -> None:
        status = self.cluster.run_command("status", "--wait-s", 20, check=False)
        for replica in REPLICAS:
            if not self.cluster.is_running(replica):
                raise ProductFault(f"replica {replica}: {self.cluster.read_log(replica)[-700:]}")
        if status.returncode != 0:
            raise ProductFault(status.text)

    def check_disputed(self) -> None:
        """Check that every replica keeps running, reports the difference and refuses clients."""
        cluster = self.cluster

        def count_refusing_replicas() -> int:
            statuses = cluster.list_statuses()
            return sum(
                bool(status["divergence"]) and status["is_state_refused"] for status in statuses
            )

        if not wait_until(lambda: count_refusing_replicas() == len(REPLICAS), 30):
            cluster.print_status()
            raise ProductFault("the upgraded majority ignores the results of the old replica")
        with ThreadPoolExecutor() as pool:
            answers = pool.map(partial(cluster.read_from, **SHORT_TIMEOUT), REPLICAS)
            submission = cluster.run_command("submit", 0, 1, check=False, **SHORT_TIMEOUT)
        if any(answers) or submission.returncode == 0 or "keep-state" not in submission.text:
            raise ProductFault(f"a call is not refused during the dispute: {submission.text}")

    def take_checkpoint(self) -> None:
        self.cluster.take_checkpoint()
        self.check_ready()

    def check_record(self) -> None:
        """Stop the cluster after a check that every replica has each acknowledged job at its index."""
        self.submit_job()
        self.take_checkpoint()
        if self.load:
            if self.load.poll() is not None:
                raise ProductFault("a request of the load has failed")
            self.load.kill()
            self.load.wait()
        receipts = [map(int, line.split()) for line in self.record_path.read_text().splitlines()]
        expected = {(index, job_id) for job_id, index in receipts}
        for replica in REPLICAS:
            job_ids = json.loads(self.cluster.read_from(replica) or "[]")
            if missing := expected - set(enumerate(job_ids)):
                raise ProductFault(f"replica {replica} lacks {len(missing)} acknowledged jobs")
        if any(status["divergence"] for status in self.cluster.list_statuses()):
            raise ProductFault("a replica reports a divergence")
        self.cluster.stop_replicas(REPLICAS)


def check_rolling_upgrade(release: str, stop_signal: signal.Signals, upgrade: Upgrade) -> None:
    """The first replica also returns to the old binary, after it has saved a checkpoint."""
    for replica, next_release in (2, release), (2, "old"), (2, release), (1, release), (0, release):
        upgrade.cluster.stop_replicas([replica], stop_signal)
        if next_release != "old":
            upgrade.start_release(replica, next_release)
        elif upgrade.downgrade_replica(replica) != (release == "state_field" and not IS_CONTROL):
            raise ProductFault("the old binary must refuse exactly the checkpoints with `fee`")
        upgrade.check_ready()
        upgrade.submit_job()
        upgrade.take_checkpoint()
    upgrade.check_record()


def check_upgrade_after_kill(release: str, upgrade: Upgrade) -> None:
    wait_until(lambda: upgrade.record_path.read_text().count("\n") > 400, 60, "no load")
    upgrade.cluster.stop_replicas(REPLICAS)
    for replica in REPLICAS:
        upgrade.start_release(replica, release)

    def list_wait_kinds() -> list:
        reasons = [(status or {}).get("wait_reason") for status in upgrade.cluster.list_statuses()]
        return [(reason or {}).get("kind") for reason in reasons]

    # `keep-state` would also accept other replies, which the replicas report as another reason.
    if wait_until(lambda: list_wait_kinds() == ["replay_check"] * len(REPLICAS), 10):
        time.sleep(2)
        if "outvoted" in list_wait_kinds():
            raise ProductFault("the replay gives other replies")
        upgrade.cluster.run_command("keep-state", "--replica", 0, check=False)
    upgrade.check_ready()
    upgrade.check_record()


def check_refused_upgrade(release: str, upgrade: Upgrade) -> None:
    """The second start of the new binary must not clear the verdict on the first."""
    cluster = upgrade.cluster
    for attempt_index in range(2):
        cluster.stop_replicas([2], signal.SIGTERM)
        log_size = len(cluster.read_log(2))
        upgrade.start_release(2, release)
        if attempt_index == 0 and not upgrade.load:
            upgrade.check_ready()
        upgrade.submit_job()
        if not IS_CONTROL:
            wait_until(lambda: not cluster.is_running(2), 30)
            if "new state machine version" not in (log := cluster.read_log(2)[log_size:]):
                raise ProductFault(f"replica 2 has not stopped with the remedy: {log[-700:]}")
    cluster.stop_replicas([2])
    if upgrade.downgrade_replica(2) and release != "state_value":
        raise ProductFault("the old binary refuses a checkpoint without `fee`")
    upgrade.check_ready()
    upgrade.check_record()


def check_upgraded_majority(release: str, upgrade: Upgrade) -> None:
    """The first difference appears when only the primary has the old binary, and has run the longest."""
    cluster = upgrade.cluster
    primary = cluster.find_primary()
    for replica in set(REPLICAS) - {primary}:
        cluster.stop_replicas([replica], signal.SIGTERM)
        upgrade.start_release(replica, release)
        upgrade.check_ready()
    if release == "reply_value" and not IS_CONTROL:
        # The replicas differ in this reply, so it waits for `keep-state`.
        upgrade.start_client(1)
    else:
        upgrade.submit_job()
    if not IS_CONTROL:
        upgrade.check_disputed()
        cluster.replicas[primary].send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.replicas[primary].send_signal(signal.SIGCONT)
        upgrade.check_disputed()
        cluster.stop_replicas([primary], signal.SIGTERM)
        cluster.run_command("keep-state", "--replica", (primary + 1) % len(REPLICAS))
        upgrade.start_release(primary, release)
    upgrade.check_ready()
    upgrade.check_record()


# The name of each case, whether it has a load, and its check.
CASES: list[tuple[str, bool, Callable[[Upgrade], None]]] = [
    (f"{kind}-{name}", has_load, check)
    for kind in ("state", "reply")
    for name, has_load, check in [
        ("idle", False, partial(check_rolling_upgrade, f"{kind}_field", signal.SIGTERM)),
        ("load", True, partial(check_rolling_upgrade, f"{kind}_field", signal.SIGTERM)),
        ("kills", True, partial(check_rolling_upgrade, f"{kind}_field", signal.SIGKILL)),
        ("kill-of-all", True, partial(check_upgrade_after_kill, f"{kind}_field")),
        ("value-idle", False, partial(check_refused_upgrade, f"{kind}_value")),
        ("value-load", True, partial(check_refused_upgrade, f"{kind}_value")),
        ("value-majority", False, partial(check_upgraded_majority, f"{kind}_value")),
    ]
]
CASES.append(("omitted", True, partial(check_rolling_upgrade, "omitted_field", signal.SIGTERM)))


def check_cases(default_names: list[str]) -> None:
    """Run the cases that the arguments name, or else `default_names`."""
    for name, has_load, check in CASES:
        if name in (sys.argv[1:] or default_names):
            print(name, flush=True)
            upgrade = Upgrade(name, has_load)
            check(upgrade)
            shutil.rmtree(upgrade.cluster.directory)


MAJORITY_CASES = ["state-value-majority", "reply-value-majority"]

if __name__ == "__main__":
    run_test(partial(check_cases, [name for name, _, _ in CASES if name not in MAJORITY_CASES]))
