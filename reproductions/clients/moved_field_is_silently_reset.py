#!/usr/bin/env python3
"""A replica must stop at a checkpoint with a field that its type no longer has.


1. Release 1 has `#[serde(tag = "type")] enum Account { Customer { name, credit_limit } }`.
   CONTROL=1 omits the attribute in both releases.
2. Create two accounts, take a checkpoint, and stop all replicas.
3. Start release 2, which has `Customer { name, #[serde(default)] terms: Terms { credit_limit } }`.

Expected: release 2 stops and release 1 runs again, or the credit limits are unchanged.
"""

from cluster_fixture import IS_CONTROL, run_reproduction
from typed_fixture import check_upgrade

service = "moved_field_control" if IS_CONTROL else "moved_field"
requests = [["alice", 5000], ["bob", 700]]
run_reproduction(
    lambda: check_upgrade(service, requests, 24520, lambda state: "5000" in str(state))
)
