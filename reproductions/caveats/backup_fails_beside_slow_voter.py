"""A backup of a healthy voter fails while the second of three is down, and the third's writes of chunks stall.

The cluster commits, but no peer can confirm the checkpoint. CONTROL=1 omits the stall. Needs caveats_services.rs.
"""

from backup_fails_beside_slow_standby import check_backup
from fixture import run_test

run_test(lambda: check_backup("slow_voter"), "a backup")
