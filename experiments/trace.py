"""Summarizes `perf script -F comm,time,event,trace` of block_io_start, block_rq_issue and block_rq_complete."""
import collections as C, re, sys
pattern = re.compile(r"\s*(.*?)\s+(\d+\.\d+):\s+block:block_(\w+): \S+ (\w+) (\d+ )?\(.*?\) (\d+) \+ (\d+)")
owners, pending, done, seen = {}, C.defaultdict(list), [], {}
for line in sys.stdin:
    m = pattern.match(line)
    if not m: continue
    comm, t, event, rwbs, _, sector, count = m.groups(); t, sector, count = float(t) * 1e3, int(sector), int(count)
    is_flush = rwbs == "FF"
    key = "F" if is_flush else (sector, rwbs[0])
    if event == "io_start": owners[sector] = re.sub(r"vsrlog-|[-/:]?\d+.*", "", comm)
    elif event == "rq_issue": pending[key] = [(t, "F" if is_flush else f"{rwbs}:{owners.get(sector, '?')}", count // 2, 0 if is_flush else sector)]
    elif pending.get(key): i = pending[key].pop(0); done.append((i[0], t, *i[1:]))
done.sort(key=lambda r: r[1]); t0 = min(r[0] for r in done)
step = int(sys.argv[1])
classes, seconds, gaps, last = C.defaultdict(list), C.defaultdict(lambda: [0, 0, 0, 0, 0, 0, 0]), [], 0
for n, (start, end, name, kib, sector) in enumerate(done):
    service = end - max(start, last); last = end
    if name[0] == "W" and kib >= 128:
        is_new = seen.setdefault((sector + kib) >> 8, end) > end - 100
        name += "+new" if is_new else "+old"
    else: is_new = False
    classes[name].append((service, end - start, kib))
    s = seconds[int((end - t0) / 1e3 / step)]
    s[0] += kib * (name[0] == "W") / 1024 / step; s[1] += kib * is_new / 1024 / step; s[2] += 1 / step; s[3] += service / 10 / step; s[4] = max(s[4], end - start); s[5] += kib * (name[0] == "R") / 1024 / step; s[6] += kib * (name[0] == "D") / 1024 / step
    if service > 3: gaps.append((service, n))
print("class n MiB lat50 lat99 max | exclusive_s gaps>3ms")
for name, rows in sorted(classes.items(), key=lambda i: -sum(r[0] for r in i[1]))[:12]:
    l = sorted(r[1] for r in rows)
    print(name, len(l), sum(r[2] for r in rows) >> 10, f"{l[len(l)//2]:.2f} {l[len(l)*99//100]:.1f} {l[-1]:.0f} | {sum(r[0] for r in rows)/1e3:.1f}", sum(r[0] > 3 for r in rows))
print(f"per {step}s W/new/R/D MiB/s,kIOPS,busy%,maxms:", " ".join(f"{k*step}={s[0]:.0f}/{s[1]:.0f}/{s[5]:.0f}/{s[6]:.0f},{s[2]/1e3:.0f},{s[3]:.0f},{s[4]:.0f}" for k, s in sorted(seconds.items())))
late = [g for g in gaps if done[g[1]][1] - t0 > float(sys.argv[2]) * 1e3]
print("gaps", len(gaps), "late", len(late))
worst = sorted(range(len(done)), key=lambda n: (done[n][0] - done[n][1]) * (done[n][1] - t0 > float(sys.argv[2]) * 1e3))
shown = []
for n in worst[:20000]:
    if len(shown) < 3 and all(abs(done[n][1] - x) > 700 for x in shown):
        shown.append(done[n][1]); base = done[n][0]
        rows = sorted(r for r in done[max(0, n - 300):n + 300] if r[1] > base and r[0] < done[n][1])
        print(f"@{(base - t0)/1e3:.2f}s {len(rows)}:", " ".join(f"{r[2]}{r[3] or ''}[{r[0]-base:.1f},{r[1]-base:.1f}]" for r in rows[:14]))
