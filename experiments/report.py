"""Usage: report.py PREFIX WINDOW_COUNT. Prints a run's figures, and the events around its longest waits."""
import json, re, sys
prefix, window_count = sys.argv[1], int(sys.argv[2])
r = json.load(open(prefix + ".json"))
show = lambda v: f"{v:.1f}" if isinstance(v, float) else str(v)
print(" ".join(f"{k.replace('_ms','')}={show(r[k])}" for k in "p50_ms p99_ms max_ms commit_gap_ms median_commit_gap_ms view_changes catch_up_s recovery_s".split() if r.get(k) is not None),
      f"steal={r['processors']['steal_cores']:.2f} verified={r['verified']} MISSED", [(e["key"], e["value"] and round(e["value"], 3)) for e in r["expectations"] if not e["is_met"]], str(r["failures"])[:200])
print("gap/wait:", " ".join(f"{f['commit_gap_ms'] or 0:.0f}/{f['longest_wait_ms'] or 0:.0f}" for f in r["faults"]))
print("slow s:p99/max", " ".join([f"{s['second']}:{s['p99_ms']:.0f}/{s['max_ms']:.0f}" for s in r["timeline"] if (s.get("p99_ms") or 0) > max(10, 2 * r["p50_ms"])][:22]))
events = [line.split() for line in open(prefix + ".trace")]
origin = [int(e[0]) + int(e[3]) for e in events if e[2] == "Origin"][-1]
events = sorted(((int(e[0]) - origin) / 1e3, e[1], e[2]) for e in events)
timings = [tuple(int(x) / 1e3 for x in line.split()[:2]) for line in open(prefix + ".trace.timings")]
timings = [t for t in timings if t[0] > 4000]
windows = []
done = sorted(e for _, e in timings)
if len(sys.argv) > 3 or any(e["key"] == "commit_gap_ms" and not e["is_met"] for e in r["expectations"]):
    for a, b in sorted(zip(done, done[1:]), key=lambda g: g[0] - g[1])[:max(1, window_count - 1)]: windows.append((a - 5, b + 1))
for start, end in sorted(timings, key=lambda t: t[0] - t[1])[:20000]:
    if len(windows) < window_count and all(end < a - 300 or start > b + 300 for a, b in windows): windows.append((start, end))
for start, end in windows:
    groups = []
    for time, replica, name in events:
        if start - 10 <= time <= end:
            name = re.sub(r"([A-Z][a-z]{3})[a-z]+", r"\1", name)
            group = next((g for g in groups if g[1] == name and (time - g[0] < 8 or time - g[3] < 15 and replica in g[2])), None)
            if group: group[2].add(replica); group[3] = time
            else: groups.append([time, name, {replica}, time])
    ends = sorted(e for _, e in timings if start - 10 <= e <= end)
    gaps = sorted(sorted(zip(ends, ends[1:]), key=lambda g: g[0] - g[1])[:3])
    print(f"@{start / 1e3:.2f} wait {end - start:.0f} gaps", " ".join(f"{a - start:.0f}..{b - start:.0f}" for a, b in gaps), "|",
          " ".join(f"{t - start:.0f}:{n}{''.join(sorted(i - {'99'}))}" for t, n, i, _ in groups[:45]))
if window_count == 0: print("slowest s:ms", " ".join(f"{a / 1e3 - 5:.2f}:{b - a:.1f}" for a, b in sorted(sorted(timings, key=lambda t: t[0] - t[1])[:20])))
