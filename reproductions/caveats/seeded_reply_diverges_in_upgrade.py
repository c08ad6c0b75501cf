"""A reply has a listed `HashSet` with a fixed seed, whose decoding has a random seed, before and after an upgrade from 0.2.0.

Every process gives the same bytes. CONTROL=1 replies with a list. Needs reply_services.rs, also as built with release 0.2.0.
"""

import os

from fixture import run_test
from reply_shapes_diverge import NEW_PROGRAM, check_replies

OLD_PROGRAM = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "reply_services")

run_test(lambda: check_replies("seeded:5", [OLD_PROGRAM, NEW_PROGRAM]), "three equal answers")
