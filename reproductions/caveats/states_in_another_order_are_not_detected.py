"""An untyped queue takes its order from a `HashSet`, so each replica has another one.

After two checkpoints, all linearizable reads must agree or be refused. CONTROL=1 selects `StateComparison::Exact`.
Needs caveats_services.rs.
"""

import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_queues():
    cluster = create_service("queue", **({"EXACT": "1"} if IS_CONTROL else {})).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", "abcdefghijkl")
    for _ in range(2):
        cluster.run_command("checkpoint", check=False)
        time.sleep(2)
    queues = [cluster.read_from(replica) for replica in range(3)]
    cluster.print_status()
    if len(set(queues) - {None}) > 1:
        raise ProductFault(f"linearizable reads return {queues}")
    return f"linearizable reads return {queues}"


run_test(check_queues, "equal queues or a refusal after a checkpoint")
