import json, sys
r = json.load(open(sys.argv[1]))
def find(key, node=r):
    if isinstance(node, dict):
        if key in node: return node[key]
        return next((v for v in (find(key, c) for c in node.values()) if v is not None), None)
show = lambda v: f"{v:.2f}" if isinstance(v, float) else str(v)
print(" ".join(f"{k}={show(find(k))}" for k in "p50_ms p99_ms p999_ms transfers_per_s steal_cores view_changes".split()), "ok", r["verified"], "missed", [(e["key"], show(e["value"])) for e in r["expectations"] if not e["is_met"]], str(r["failures"])[:200])
