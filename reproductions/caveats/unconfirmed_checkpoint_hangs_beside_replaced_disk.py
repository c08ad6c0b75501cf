"""As compatible_build_hangs_beside_replaced_disk.py, but the kill precedes the confirmation of the last checkpoint.

CONTROL=1 uses no rebuild. Needs caveats_services.rs.
"""

from compatible_build_hangs_beside_replaced_disk import check_start
from fixture import run_test

run_test(lambda: check_start(is_confirmed=False), "the balance 200")
