"""The wallet of caveats-4 is the value of a `Table`. Needs float_services.rs in BIN_DIR.

After a request has added 500 cents, the total must be 500, or the request must fail. CONTROL=1 leaves out the NaN.
"""

import json

from support import IS_CONTROL, Cluster, ProductFault, run_test


def check_totals():
    faults = []
    for case, request in {"skip": {"AddSkippedCents": 500}, "untagged": {"AddDollars": 5}}.items():
        cluster = Cluster(case, "float_services", SERVICE="stored_wallet").create_files(3)
        cluster.start_replicas(range(3)).wait_until_ready()
        ratings = json.dumps({"SetRatings": [4] if IS_CONTROL else []})
        if cluster.run_command("submit", ratings, check=IS_CONTROL).returncode:
            assert any("total_cmp" in cluster.read_log(replica) for replica in range(3))
        is_confirmed = (
            cluster.run_command("submit", json.dumps(request), check=False).returncode == 0
        )
        totals = [cluster.read_from(replica) for replica in range(3)]
        print(
            f"{case}: {is_confirmed=}, {totals=}, log: {cluster.read_log(0).splitlines()[-1][:250]}"
        )
        if is_confirmed and set(totals) - {"500", None}:
            faults.append(f"{case}: the totals are {totals} instead of 500")
        cluster.stop_replicas(range(3))
    if faults:
        raise ProductFault("; ".join(faults))


run_test(check_totals)
