"""An upgraded majority with other replies or another state must refuse clients until `keep-state`.

It sometimes answers instead, on a busy machine. Needs added_fields.rs.
"""

from functools import partial

from added_field_in_upgrade import MAJORITY_CASES, check_cases
from support import run_test

run_test(partial(check_cases, MAJORITY_CASES))
