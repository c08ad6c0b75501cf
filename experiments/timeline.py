"""Prints the latency of each variant, and the median time of each mark by the role of its replica."""
import bisect, collections, glob, os, sys
variants = os.environ["EXP"].split(",")
detailed = sys.argv[1:]
marks, ids = [], {}
for path in glob.glob(os.environ["EXP_DIR"] + "/*"):
    for line in open(path):
        if line.endswith("\n"):
            time, label, value = line.split()
            marks.append((int(time), path, label, int(value)))
            if label in ("log", "order"): ids[path] = int(value)
marks.sort(); times = [m[0] for m in marks]
batches = sorted((t - v, v) for t, _, label, v in marks if label == "done")
batches = [b for b in batches if b[0] > batches[0][0] + 2e6]
def get_quantile(values, q): return sorted(values)[min(int(len(values) * q), len(values) - 1)] / 1000 if values else 0
def find_variant(start): return variants[start // 400000 % len(variants)] if 12000 < start % 400000 < 392000 else None
if detailed == ["episodes"]:
    origin, last = batches[0][0] - 2e6, 0
    episodes = []
    for start, latency in batches:
        if latency > 11000:
            if start - last > 100000: episodes.append([start, latency])
            episodes[-1][1], last = max(latency, episodes[-1][1]), start
    for start, latency in sorted(sorted(episodes, key=lambda e: -e[1])[:9]):
        window = marks[bisect.bisect(times, start - 3000):bisect.bisect(times, start + latency + 5000)]
        print(f"{(start - origin) / 1e6:.1f}s {latency // 1000}ms", dict(collections.Counter(m[3] for m in window if m[2] == "x_block")), [(ids.get(m[1]), m[3] // 1000) for m in window if m[2] == "x_step"][:6], sum(m[2] == "sb" for m in window))
    print("unplaced", sum(m[2] == "x_unplace" for m in marks)); sys.exit()
latencies, steps = collections.defaultdict(lambda: collections.defaultdict(list)), collections.defaultdict(lambda: collections.defaultdict(list))
find_zone = lambda replica: replica // 2
for index, (start, latency) in enumerate(batches[1:-1], 1):
    if (variant := find_variant(start)) is None: continue
    latencies[variant]["all"].append(latency)
    if start - batches[index - 1][0] < 9000 or batches[index + 1][0] - start < 7000:
        latencies[variant]["near"].append(latency); continue
    window = marks[bisect.bisect(times, start):bisect.bisect(times, start + latency + 1)]
    find = lambda name: [ids[m[1]] for m in window if m[2] == name and m[1] in ids]
    if not find("req") or not find("order"): continue
    entry, primary, copies = find("req")[0], find("order")[0], find("copy")
    kind = "nocopy" if not copies else "remote" if find_zone(entry) != find_zone(primary) else "own" if entry == primary else "mate"
    latencies[variant][kind].append(latency)
    def find_role(path):
        replica = ids.get(path)
        return "C" if replica is None else "P" if replica == primary else "E" if replica == entry else "S" if replica in copies else "p" if find_zone(replica) == find_zone(primary) else "e" if find_zone(replica) == find_zone(entry) else "s" if copies and find_zone(replica) in map(find_zone, copies) else "f"
    seen = collections.Counter()
    for time, path, label, value in window:
        if role := find_role(path):
            seen[role, label] += 1
            if label == "tx" and role == "C" and seen[role, label] in (1, 6, 12, 18): label += str(seen[role, label])
            elif label == "ok" and role == ("P" if kind == "own" else "E"): label += "P" if value == primary else "z" if find_zone(value) == find_zone(entry) else "f"
            elif seen[role, label] > 1 or label in ("tx", "ok", "log", "rx0", "w1", "seal") or label in ("commit", "apply", "reply") and role != ("P" if kind == "own" else "E"): continue
            steps[variant, kind][role, label].append(time - start)
for variant in dict.fromkeys(variants):
    l = latencies[variant]
    print(variant or "-", len(l["all"]), *(f"{get_quantile(l['all'], q):.2f}" for q in (.5, .9, .97, .99)), *(f"{k[0:2]}{get_quantile(l[k], .5):.2f}" for k in ("remote", "own", "mate", "near")), len(l["nocopy"]))
print("paused", sum(m[2] == "paused" for m in marks))
for name in detailed:
    variant, kind = name.split(":"); s = steps[variant, kind]
    print(name, len(latencies[variant][kind]), end="")
    for role in "CEePpSsf":
        row = sorted((get_quantile(v, .5), k[1]) for k, v in s.items() if k[0] == role and len(v) > len(latencies[variant][kind]) * 0.4)
        if row: print(f" |{role}", *(f"{label}={time * 100:.0f}" for time, label in row), end="")
    print()
if detailed:
    print("tail")
    for start, latency in sorted(batches, key=lambda b: -b[1])[3:33:3]:
        index = batches.index((start, latency)); window = marks[bisect.bisect(times, start):bisect.bisect(times, start + latency)]
        get_first = lambda name, n=0: ([f"{(m[0] - start) / 1000:.1f}" for m in window if m[2] == name] + ["-"] * 4)[n]
        print(f"{latency / 1000:.1f} g{(start - batches[index - 1][0]) // 1000}", get_first("submit"), get_first("order"), get_first("w0", 2), get_first("w3", 2), get_first("commit"), get_first("reply"), end="; ")
    print()
