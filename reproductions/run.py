#!/usr/bin/env python3
"""Run the reproductions of list.tsv. It needs root and `prepare`.

Each script runs once, in its own network, mount and process namespaces. It exits with 1 if its bug
shows, with 0 if it does not, and with 2 if its setup failed. The script of a fixed bug must pass.
That of a known issue must reach a verdict; it may pass, because most bugs depend on timing.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parent
TARGET_DIRECTORY = PROJECT_DIRECTORY / os.environ.get("CARGO_TARGET_DIR", "target")
OUTPUT_DIRECTORY = TARGET_DIRECTORY / "reproductions"
EXAMPLE_DIRECTORY = TARGET_DIRECTORY / "release/examples"
TIMEOUT_S = 300
TAGS = {"known-issue", "old-release"}
OUTCOMES = {0: "passed", 1: "failed"}
ISOLATION = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
OLD_BINARY_DIRECTORY = os.environ.get("OLD_BIN_DIR", f"{OUTPUT_DIRECTORY}/a1dde4d")
SCRIPT_ENVIRONMENT = {
    **{name: os.environ[name] for name in os.environ.keys() - {"CONTROL", "OLD_BIN_DIR"}},
    "BIN_DIR": f"{TARGET_DIRECTORY}/release",
    "EXAMPLE_DIR": str(EXAMPLE_DIRECTORY),
    "MANY": f"{EXAMPLE_DIRECTORY}/many_clients",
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


def parse_row(line: str) -> Reproduction:
    """Parse a line of list.tsv: an id, a class, a path and any number of tags."""
    bug_id, bug_class, script, *tags = line.split("\t")
    if unknown_tags := set(tags) - TAGS:
        sys.exit(f"list.tsv: {bug_id} has the tags {sorted(unknown_tags)}; valid: {sorted(TAGS)}")
    return Reproduction(bug_id, bug_class, script, set(tags))


def run_script(reproduction: Reproduction, is_control: bool) -> str:
    """Run one script, print its outcome and its last line, and return the outcome."""
    bug_id, _, script, tags = reproduction
    environment = SCRIPT_ENVIRONMENT | ({"CONTROL": "1"} if is_control else {})
    if "old-release" in tags:
        environment["OLD_BIN_DIR"] = OLD_BINARY_DIRECTORY
    interpreter = environment["PYTHON"] if script.endswith(".py") else "bash"
    # Process 1 ignores signals without a handler, so the shell keeps that role.
    command = [*ISOLATION, "bash", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "bash"]
    log_path = OUTPUT_DIRECTORY / f"{bug_id}{'-control' * is_control}.log"
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as data_directory,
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
    last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
    duration_s = time.monotonic() - start_time
    print(f"{bug_id:12} {outcome:7} {duration_s:4.0f} s  {last_line[:160]}", flush=True)
    return outcome


def has_expected_outcome(reproduction: Reproduction, is_control: bool) -> bool:
    """Run the script, and return whether it passes or shows a known issue."""
    outcome = run_script(reproduction, is_control)
    may_fail = "known-issue" in reproduction.tags and not is_control
    return outcome == "passed" or (outcome == "failed" and may_fail)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="ids of list.tsv; default: all")
    parser.add_argument("--control", action="store_true", help="omit each trigger; expect a pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    arguments = parser.parse_args()
    lines = (SCRIPT_DIRECTORY / "list.tsv").read_text().splitlines()
    rows = [parse_row(line) for line in lines]
    if unknown_ids := set(arguments.ids) - {row.bug_id for row in rows}:
        parser.error(f"list.tsv has no id {sorted(unknown_ids)}")
    rows = [row for row in rows if not arguments.ids or row.bug_id in arguments.ids]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = pool.map(lambda row: has_expected_outcome(row, arguments.control), rows)
    unexpected_ids = [row.bug_id for row, result in zip(rows, results, strict=True) if not result]
    print(f"{len(rows)} reproductions ran; unexpected outcomes: {unexpected_ids or 'none'}")
    return 1 if unexpected_ids else 0


if __name__ == "__main__":
    sys.exit(main())
