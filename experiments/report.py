import json, sys
r = json.load(open(sys.argv[1]))
def find(key, node=r):
    if isinstance(node, dict):
        if key in node: return node[key]
        return next((v for v in (find(key, c) for c in node.values()) if v is not None), None)
show = lambda v: f"{v:.2f}" if isinstance(v, float) else str(v)
print(*(f"{k[:5]}={show(find(k))}" for k in "p50_ms p99_ms p999_ms throughput_ratio steal_cores view_changes".split()), "probe", r.get("disk_probe") and [show(r["disk_probe"][k]) for k in ("p50_ms", "p99_ms")], r["verified"], [(e["key"], show(e["value"])) for e in r["expectations"] if not e["is_met"] and e["key"] != "p99_ms"], str(r["failures"] or "")[:100])
