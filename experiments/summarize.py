import re
import sys

text = sys.stdin.read()


def find(pattern):
    match = re.search(pattern, text, re.M)
    return "/".join(match.groups()) if match else "-"


print("#", sys.argv[1], find(r"^(?:PASS|FAIL) \w+: (\w+)"), "ratio", find(r"^throughput_ratio +(\S+)"))
print(" req", find(r"By request, p50 is (\S+) ms and p99 (\S+)"), "size", find(r"By size, p50 is (\S+) ms and p99 (\S+)"),
      "all", find(r"^p50_ms +(\S+)"), find(r"^p99_ms +(\S+)"), find(r"^p999_ms +(\S+)"),
      "late", find(r"generator (\S+) ms, emulator (\S+)"))
print(" cores", find(r"cores: (\S+) of \d+ busy, steal (\S+); clients (\S+), emulator (\S+), replicas (\S+)"),
      *(name + " " + find(rf"^{name} +([\d.]+), ([\d.]+)") for name in ["vsr-protocol", "net-client"]))
rows = re.findall(r"^[a-z ]+?  +(?:waiting|sending|on disk|computing) +([\d. ]+)$", text, re.M)[:11]
rows = [row.split() for row in rows]
if rows:
    print(" typ", *(row[-3] for row in rows), "| tail", *(row[-1][:-1] for row in rows))
else:
    print(text[-300:])
