"""The callbacks of 100 transfers each wait for a lookup inside ConcurrentHashMap.computeIfAbsent, on four processors.

With CONTROL=1, they wait for the lookup directly.
"""

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    build_java_command,
    read_result,
    run_check,
)


def check_futures():
    command = build_java_command("NestedCalls", "-XX:ActiveProcessorCount=4")
    with Cluster(BINARY_DIRECTORY / "fernhollow", 27200) as cluster:
        cluster.start_all()
        result = read_result(
            [*command, cluster.config_path, "direct" if IS_CONTROL else "cache", 100, 20]
        )
    return result.startswith("every future completed"), result


run_check("every future to complete within the timeout of 3 s", check_futures)
