"""Writes new blocks and a ring at given rates, and prints for each 2 s the MiB/s and the p99 of a synced write of 4 KiB."""
import mmap, os, sys, threading, time
directory = sys.argv[1]
def open_file(name, mib, flags=0):
    fd = os.open(f"{directory}/{name}", os.O_RDWR | os.O_CREAT | os.O_DIRECT | flags); os.posix_fallocate(fd, 0, mib << 20); return fd
new_fd, ring_fd, probe_fd = open_file("new", 48000), open_file("ring", 8000), open_file("probe", 1, os.O_DSYNC)
new_part = 0
def run_phase(duration_s, new_rate, ring_rate=0, ring_mib=1):
    global new_part
    start, counts, times = time.monotonic(), [0] * 99, [[] for _ in range(99)]
    def write_parts(fd, rate, base, ring):
        buffer = mmap.mmap(-1, 1 << 18); buffer.write(os.urandom(1 << 18)); part = 0
        while rate and time.monotonic() < start + duration_s:
            time.sleep(max(0, start + part / 4 / rate - time.monotonic()))
            os.pwrite(fd, buffer, (base + part) % (ring * 4) << 18); part += 1; counts[int(time.monotonic() - start) // 2] += 1
        if fd == new_fd: global new_part; new_part += part
    threads = [threading.Thread(target=write_parts, args=a) for a in [(new_fd, new_rate, new_part, 48000), (ring_fd, ring_rate, 0, ring_mib)]]
    [t.start() for t in threads]; buffer = mmap.mmap(-1, 4096)
    while (t := time.monotonic()) < start + duration_s:
        os.pwrite(probe_fd, buffer, 0); times[int(t - start) // 2].append(time.monotonic() - t); time.sleep(0.003)
    [t.join() for t in threads]
    print(f"new={new_rate} ring={ring_rate}/{ring_mib}:", " ".join(f"{c//8},{sorted(l)[len(l)*99//100]*1e3:.0f}" for c, l in zip(counts, times) if l), flush=True)
for phase in [(24, 700, 700, 8000), (40, 200, 250, 8000), (8, 700, 700, 8000), (30, 200, 250, 4000), (8, 700, 700, 8000), (20, 200, 250, 256), (8, 700, 700, 8000), (10, 40, 40, 8000), (30, 200, 250, 8000)]:
    run_phase(*phase)
