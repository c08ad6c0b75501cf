"""An upgraded majority with other replies or another state must refuse clients until `keep-state`.

A pause of the old replica must not end that. Needs added_fields.rs.
"""

from functools import partial

from added_field_in_upgrade import MAJORITY_CASES, check_cases
from support import run_test

run_test(partial(check_cases, MAJORITY_CASES))
