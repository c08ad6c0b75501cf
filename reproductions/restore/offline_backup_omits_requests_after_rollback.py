"""Like `backup_with_gap_omits_requests_after_rollback.py`, but the last backup has `--offline`."""

from rolled_back_source import check_backup_after_rollback
from support import run_script

run_script(
    lambda directory: check_backup_after_rollback(directory, has_gap=True, options=["--offline"])
)
