"""An untyped queue takes its order from a `HashSet`, so each replica has another one.

A snapshot of such a queue must not compile without a comparison, because the default ignores its order. With
`StateComparison::Exact`, all linearizable reads must agree or be refused after two checkpoints.
CONTROL=1 compiles only the snapshots with a comparison, and sorts the ids, so no read may be refused.
Needs caveats_services.rs.
"""

import os
import subprocess
import time
from pathlib import Path

from fixture import IS_CONTROL, ProductFault, SetupError, create_service, join_path, run_test

SNAPSHOT_SOURCE = """
use vsrlog_checkpoint::checkpoint::*;
pub fn capture(ids: Vec<u64>) -> Box<dyn Snapshot> { SNAPSHOT }
"""
SNAPSHOT_TEMPLATES = [
    "capture_value{suffix}(ids{argument})",
    "Box::new(move |writer: &mut CheckpointWriter<'_>| writer.write_value{suffix}(&ids{argument}))",
]


def compile_snapshot(snapshot: str) -> subprocess.CompletedProcess[str]:
    """Check the types of snapshot against the last build of the library."""
    library_directory = Path(os.environ["BIN_DIR"], "deps")
    library_paths = library_directory.glob("libvsrlog_checkpoint-*.rlib")
    library_path = max(library_paths, key=lambda path: path.stat().st_mtime)
    command = ["rustc", "-", "--edition=2024", "--crate-type=lib", "--emit=metadata"]
    command += ["-o", join_path("snapshot.rmeta"), f"-Ldependency={library_directory}"]
    command += [f"--extern=vsrlog_checkpoint={library_path}"]
    source = SNAPSHOT_SOURCE.replace("SNAPSHOT", snapshot)
    return subprocess.run(command, input=source, capture_output=True, text=True, check=False)


def check_compilation() -> None:
    for template in SNAPSHOT_TEMPLATES:
        if not IS_CONTROL:
            snapshot = template.format(suffix="", argument="")
            result = compile_snapshot(snapshot)
            if result.returncode == 0:
                raise ProductFault(f"`{snapshot}` compiles without a comparison")
            if "needs a `StateComparison`" not in result.stderr:
                raise SetupError(result.stderr)
        snapshot = template.format(suffix="_with_comparison", argument=", StateComparison::Exact")
        if (result := compile_snapshot(snapshot)).returncode != 0:
            raise SetupError(result.stderr)


def check_queues() -> str:
    check_compilation()
    cluster = create_service("queue", **({"SORTED": "1"} if IS_CONTROL else {})).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", "abcdefghijkl")
    for _ in range(2):
        cluster.run_command("checkpoint", check=False)
        time.sleep(2)
    queues = [cluster.read_from(replica) for replica in range(3)]
    cluster.print_status()
    if len(set(queues) - {None}) > 1 or (IS_CONTROL and None in queues):
        raise ProductFault(f"linearizable reads return {queues}")
    return f"linearizable reads return {queues}"


run_test(check_queues, "equal queues or a refusal after a checkpoint")
