"""After a sole replica has returned to a snapshot of its disk, `backup create` succeeds and stores nothing.

The backups are ahead of the cluster, so the command takes the replica for a lagging one. It reports an op of the discarded history, and
a restore lacks the records that were acknowledged after the rollback. The command may instead fail.
With CONTROL=1 the disk is not rolled back. RELEASE selects the binaries.
"""

from rolled_back_source import check_backup_after_rollback
from support import run_script

run_script(check_backup_after_rollback)
