"""A job fills a Java heap of 32 MiB, fails and frees it. Later calls of the shared client must still complete.

CONTROL=1 ends the job before the heap is full.
"""

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    build_java_command,
    read_result,
    run_check,
)


def check_calls():
    command = build_java_command("FullHeap", "-Xms32m", "-Xmx32m", "-XX:ActiveProcessorCount=4")
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27160) as cluster:
        cluster.start_all()
        # The program limits each append. Its 40 jobs cause thousands of full garbage collections.
        arguments = [cluster.config_path, 10_000 if IS_CONTROL else 200_000]
        result = read_result([*command, *arguments], timeout_s=800)
    return result.startswith("every append completed"), result


run_check("a result or an error within the timeout of 3 s", check_calls)
