"""Each command that the error of a timed-out shutdown names must be one of the operator's commands.

Only the example caveats_services.rs has a command `checkpoint`. CONTROL=1 omits the slow disk.
"""

import os
import re
import subprocess

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_commands():
    cluster = create_service("balance").create_files(1)
    cluster.start_with_faulty_disk(0)
    cluster.wait_until_ready().set_disk_fault([0], "" if IS_CONTROL else "slow_chunks")
    cluster.run_command("submit", 100)
    process = cluster.replicas[0]
    process.terminate()
    try:
        process.wait(12)
    except subprocess.TimeoutExpired:
        cluster.set_disk_fault([0], "")
    assert IS_CONTROL or process.wait() != 0, "the shutdown did not time out"
    for command in re.findall(
        r"(?m)^error: the shutdown timed out.*run `([^`]+)`", cluster.read_log(0)
    ):
        arguments = [os.path.join(os.environ["BIN_DIR"], "vsrlog"), *command.split(), "--help"]
        result = subprocess.run(arguments, capture_output=True, text=True)
        if result.returncode != 0:
            raise ProductFault(f"the error says to run `{command}`, which gives: {result.stderr}")
    return "it names no unknown command"


run_test(check_commands, "an error whose steps an operator can follow")
