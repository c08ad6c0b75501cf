#!/usr/bin/env python3
"""Run the reproductions of list.tsv. It needs root and `prepare`.

Each script runs in its own network, mount and process namespaces. It exits with 1 if its bug
shows, with 0 if it does not, and with 2 if its setup failed. The script of a fixed bug must pass.
That of a known issue must reach a verdict; it may pass, because most bugs depend on timing.

A script runs once, unless its setup has lost a race, such as one with a view change. It then
reaches no verdict, but prints "trigger missed: ..." and exits with 2.

The scripts run concurrently, the longest in durations.tsv first. Those with the tag `low-load`
follow with a third of the jobs, and those with the tag `exclusive` one at a time. A script with
the tag `manual` runs only if it is named by its id.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent
TARGET_DIRECTORY = PROJECT_DIRECTORY / os.environ.get("CARGO_TARGET_DIR", "target")
OUTPUT_DIRECTORY = TARGET_DIRECTORY / "reproductions"
EXAMPLE_DIRECTORY = TARGET_DIRECTORY / "release/examples"
RELEASES_DIRECTORY = Path(os.environ.get("RELEASES_DIR", OUTPUT_DIRECTORY / "releases")).resolve()
TIMEOUT_S = 900
LOG_EXCERPT_LINE_COUNT = 40
MAX_ATTEMPT_COUNT = 4
# The source lines of a traceback are indented.
MISSED_TRIGGER_PATTERN = re.compile(r"^(?! ).*trigger missed: ", re.MULTILINE)
TAGS = {"exclusive", "known-issue", "low-load", "manual"}
OUTCOMES = {0: "passed", 1: "failed"}
ISOLATION = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
# Replicas keep their restart records in /dev/shm.
NAMESPACE_SETUP = "ip link set lo up && mount -t tmpfs tmpfs /dev/shm"
SCRIPT_ENVIRONMENT = {
    **{name: os.environ[name] for name in os.environ.keys() - {"CONTROL"}},
    "BIN_DIR": f"{TARGET_DIRECTORY}/release",
    "EXAMPLE_DIR": str(EXAMPLE_DIRECTORY),
    "RELEASES_DIR": str(RELEASES_DIRECTORY),
    "OLD_BIN_DIR": f"{RELEASES_DIRECTORY}/a1dde4d",
    "CHECKOUT": str(PROJECT_DIRECTORY),
    "BINDINGS_PREFIX": f"{OUTPUT_DIRECTORY}/bindings",
    "CC": "cc",
    "GOCACHE": f"{OUTPUT_DIRECTORY}/go-cache",
    "GOFLAGS": "-buildvcs=false",
    "GOTOOLCHAIN": "local",
    "PYTHON": f"{OUTPUT_DIRECTORY}/venv/bin/python",
    "PYTHONDONTWRITEBYTECODE": "1",
    "PYTHONUNBUFFERED": "1",
}


class Reproduction(NamedTuple):
    """A row of list.tsv."""

    bug_id: str
    bug_class: str
    script: str
    tags: set[str]

    @property
    def area(self) -> str:
        return self.bug_id.partition("-")[0]

    @property
    def stage(self) -> str:
        return next((tag for tag in ("exclusive", "low-load") if tag in self.tags), "default")


def parse_row(line: str) -> Reproduction:
    """Parse a line of list.tsv: an id, a class, a path and any number of tags."""
    bug_id, bug_class, script, *tags = line.split("\t")
    if unknown_tags := set(tags) - TAGS:
        sys.exit(f"list.tsv: {bug_id} has the tags {sorted(unknown_tags)}; valid: {sorted(TAGS)}")
    return Reproduction(bug_id, bug_class, script, set(tags))


def is_selected(reproduction: Reproduction, selectors: list[str]) -> bool:
    """Return whether the ids and areas in `selectors` include the row. The default is all areas."""
    is_in_area = not selectors or reproduction.area in selectors
    return reproduction.bug_id in selectors or (is_in_area and "manual" not in reproduction.tags)


def sort_by_duration(rows: list[Reproduction]) -> list[Reproduction]:
    """Return `rows` with the longest first. A script without a duration counts as longest."""
    lines = (SCRIPT_DIRECTORY / "durations.tsv").read_text().splitlines()
    durations_s = {bug_id: int(duration_s) for bug_id, duration_s in map(str.split, lines)}
    return sorted(rows, key=lambda row: durations_s.get(row.bug_id, TIMEOUT_S), reverse=True)


def get_log_path(bug_id: str, is_control: bool) -> Path:
    return OUTPUT_DIRECTORY / f"{bug_id}{'-control' * is_control}.log"


def run_script(reproduction: Reproduction, is_control: bool) -> str:
    """Run one script, print its outcome and its last line, and return the outcome."""
    bug_id, _, script, _ = reproduction
    environment = SCRIPT_ENVIRONMENT | ({"CONTROL": "1"} if is_control else {})
    interpreter = environment["PYTHON"] if script.endswith(".py") else "bash"
    # Process 1 ignores signals without a handler, so the shell keeps that role.
    command = [*ISOLATION, "bash", "-c", f'{NAMESPACE_SETUP} || exit 2; "$@"; exit $?', "bash"]
    log_path = get_log_path(bug_id, is_control)
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(
            prefix=f"{bug_id}.", ignore_cleanup_errors=True
        ) as data_directory,
        log_path.open("w") as log_file,
    ):
        try:
            exit_code = subprocess.run(
                [*command, interpreter, SCRIPT_DIRECTORY / script],
                cwd=PROJECT_DIRECTORY,
                env=environment | {"TMPDIR": data_directory},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                timeout=TIMEOUT_S,
            ).returncode
            outcome = OUTCOMES.get(exit_code, "error")
        except subprocess.TimeoutExpired:
            outcome = "timeout"
    output = log_path.read_text(errors="replace")
    if outcome == "error" and MISSED_TRIGGER_PATTERN.search(output):
        outcome = "missed"
    last_line = output.strip().rpartition("\n")[2]
    duration_s = time.monotonic() - start_time
    print(f"{bug_id:12} {outcome:7} {duration_s:4.0f} s  {last_line[:160]}", flush=True)
    return outcome


def has_expected_outcome(reproduction: Reproduction, is_control: bool) -> bool:
    """Run the script, and return whether it passes or shows a known issue."""
    for attempt in range(MAX_ATTEMPT_COUNT):
        if (outcome := run_script(reproduction, is_control)) != "missed":
            break
        log_path = get_log_path(reproduction.bug_id, is_control)
        shutil.copy(log_path, log_path.with_suffix(f".missed-{attempt}.log"))
    may_fail = "known-issue" in reproduction.tags and not is_control
    return outcome == "passed" or (outcome == "failed" and may_fail)


def list_unexpected_ids(rows: list[Reproduction], is_control: bool, job_count: int) -> list[str]:
    """Run `job_count` scripts at a time, and return the ids that lack their expected outcome."""
    with ThreadPoolExecutor(job_count) as pool:
        results = pool.map(lambda row: has_expected_outcome(row, is_control), rows)
    return [row.bug_id for row, result in zip(rows, results, strict=True) if not result]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="ids (ledger-1) or areas (ledger); default: all")
    parser.add_argument("--control", action="store_true", help="omit each trigger; expect a pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4))
    arguments = parser.parse_args()
    lines = (SCRIPT_DIRECTORY / "list.tsv").read_text().splitlines()
    rows = [parse_row(line) for line in lines]
    row_counts = Counter(row.bug_id for row in rows)
    if repeated_ids := [bug_id for bug_id, row_count in row_counts.items() if row_count > 1]:
        sys.exit(f"list.tsv has several rows for {repeated_ids}")
    if unknown_ids := set(arguments.ids) - set(row_counts) - {row.area for row in rows}:
        parser.error(f"list.tsv has no id or area {sorted(unknown_ids)}")
    rows = sort_by_duration([row for row in rows if is_selected(row, arguments.ids)])
    unexpected_ids = []
    for stage, job_count in [
        ("default", arguments.jobs),
        ("low-load", max(1, arguments.jobs // 3)),
        ("exclusive", 1),
    ]:
        stage_rows = [row for row in rows if row.stage == stage]
        unexpected_ids += list_unexpected_ids(stage_rows, arguments.control, job_count)
    for bug_id in unexpected_ids:
        log_path = get_log_path(bug_id, arguments.control)
        log_lines = log_path.read_text(errors="replace").splitlines()
        print(f"---- end of {log_path}", *log_lines[-LOG_EXCERPT_LINE_COUNT:], sep="\n")
    print(f"{len(rows)} reproductions ran; unexpected outcomes: {unexpected_ids or 'none'}")
    return 1 if unexpected_ids else 0


if __name__ == "__main__":
    sys.exit(main())
