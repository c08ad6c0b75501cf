"""A correct typed service replies with a `HashSet` that `into` serializes as a list.

Every replica must keep answering. CONTROL=1 repeats one id, so that the list has no order.
Needs caveats_services.rs.
"""

import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_replies() -> str:
    cluster = create_service("listed_ids").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    ids = [0] * 20 if IS_CONTROL else range(20)
    cluster.run_command("submit", *ids, check=False)
    time.sleep(3)
    counts = [cluster.read_from(replica) for replica in range(3)]
    if counts != [str(len(set(ids)))] * 3:
        cluster.print_status()
        raise ProductFault(f"the replicas answer {counts}")
    return f"the replicas answer {counts}"


run_test(check_replies, "three equal answers")
