"""A reply has a listed `HashSet` with a fixed seed, whose decoding has a random seed, and one replica runs release 0.2.0.

Every process gives the same bytes. CONTROL=1 replies with a list. Needs reply_services.rs, also as built with release 0.2.0.
"""

import os

from fixture import run_test
from reply_shapes_diverge import check_replies

os.environ["MIXED"] = "1"
run_test(lambda: check_replies("seeded:5"), "three equal answers")
