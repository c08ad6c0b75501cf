"""Prints the effect of each switch of EXP_MIX on the latencies in EXP_LOG."""
import os, statistics as s
rows = [tuple(map(int, line.split())) for line in open(os.environ["EXP_LOG"])]
start = rows[0][0]
print("max/s", *(round(max([r[1] for r in rows if (r[0] - start) // 10**6 == i] or [0]) / 1000) for i in range(20)))
rows = [r for r in rows if r[0] > start + 5e6]
names = [name for name in os.environ.get("EXP_MIX", "").split(",") if name]
def show(rows):
    v = sorted(r[1] / 1000 for r in rows)
    return "%.2f/%.2f/%.1f m%.2f" % (v[len(v) // 2], v[len(v) * 9 // 10], v[len(v) * 99 // 100], s.mean(min(x, 9) for x in v))
is_on = lambda r, name: r[2] >> names.index(name) & 1
for name in names:
    part = [r for r in rows if is_on(r, "poll")] if name in ("early", "apply", "wal", "client") and "poll" in names else rows
    print(name, show([r for r in part if not is_on(r, name)]), "->", show([r for r in part if is_on(r, name)]))
