"""A backup fails if its source is a backup replica of three voters that got SIGTERM in an idle cluster.

CONTROL=1 omits the stop. Needs caveats_services.rs.
"""

from backup_fails_beside_slow_standby import check_backup
from fixture import run_test

run_test(lambda: check_backup("stopped_source"), "a backup")
