import os, runpy, sys, itertools
root = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [root + "/reproductions/caveats", root + "/reproductions/protocol"]
import support
base = int(sys.argv[1]); counter = itertools.count()
def find_base_port(count):
    return base + 10 * (next(counter) % 4)
support.find_base_port = find_base_port
sys.argv = sys.argv[2:]
runpy.run_path(sys.argv[0], run_name="__main__")
