#!/usr/bin/env python3
"""After a change of a type, a replica must keep each stored value or stop.


For each case, release 1 stores values and takes a checkpoint, and then all replicas start with release 2.

1. A field of an internally tagged enum changes from `u64` to `f32`. It holds 123456789.
2. The variants `Integer(i64)` and `Float(f64)` of an untagged enum are reordered. It holds 2^53 + 1.
3. A field of a plain struct changes from `Vec<u64>` to `BTreeSet<u64>`. It holds [50, 20, 50, 50].

CONTROL=1 gives both enums the default, external tag, and stores [20, 50] in case 3.

Expected: release 2 stops and release 1 runs again, or the values are unchanged.
"""

from cluster_fixture import IS_CONTROL, run_reproduction
from typed_fixture import check_upgrade


def find_fault():
    suffix = "_control" if IS_CONTROL else ""
    amounts = [20, 50] if IS_CONTROL else [50, 20, 50, 50]
    faults = [
        check_upgrade(
            f"retyped_number{suffix}", [123456789], 24530, lambda state: "123456789" in str(state)
        ),
        check_upgrade(
            f"reordered_variants{suffix}",
            [2**53 + 1],
            24530,
            lambda state: str(2**53 + 1) in str(state),
        ),
        check_upgrade("retyped_list", amounts, 24530, lambda state: state["amounts"] == amounts),
    ]
    return "\n      ".join(filter(None, faults))


run_reproduction(find_fault)
