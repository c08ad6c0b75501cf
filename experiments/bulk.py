"""Usage: bulk.py PATH MIB_S SECONDS RING_MIB. Writes parts of 256 KiB at an even rate from 4 threads."""
import mmap, os, sys, threading, time
path, rate, duration_s, ring = sys.argv[1], *map(int, sys.argv[2:])
fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT); os.posix_fallocate(fd, 0, ring << 20)
start, counts = time.monotonic(), []
def write_parts(first):
    buffer = mmap.mmap(-1, 1 << 18); buffer.write(os.urandom(1 << 18))
    for part in range(first, rate * 4 * duration_s, 4):
        time.sleep(max(0, start + part / 4 / rate - time.monotonic()))
        os.pwrite(fd, buffer, part % (ring * 4) << 18)
threads = [threading.Thread(target=write_parts, args=(i,)) for i in range(4)]
[t.start() for t in threads]; [t.join() for t in threads]
print(f"took {time.monotonic() - start:.1f}s", end=" ")
