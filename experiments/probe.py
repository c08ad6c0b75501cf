"""Usage: probe.py DIRECTORY SECONDS. Times a read, a write and a synced write of 4 KiB, each every 10 ms."""
import ctypes, mmap, os, sys, threading, time
directory, duration_s = sys.argv[1], float(sys.argv[2])
import signal
stop = threading.Event(); signal.signal(signal.SIGTERM, lambda *_: stop.set())
def run_probe(name, flags):
    ctypes.CDLL(None).prctl(15, b"probe-" + name.encode())
    path = f"{directory}/probe-{name}"
    fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT | flags)
    buffer = mmap.mmap(-1, 4096); buffer.write(os.urandom(4096)); os.pwrite(fd, buffer, 0); os.fsync(fd)
    times, end = [], time.monotonic() + duration_s
    while time.monotonic() < end and not stop.is_set():
        start = time.monotonic()
        os.preadv(fd, [buffer], 0) if name == "read" else os.pwrite(fd, buffer, 0)
        times.append((time.monotonic() - start) * 1e3); time.sleep(0.01)
    times.sort(); os.unlink(path)
    print(f"probe {name}: " + " ".join(f"{times[int(q * (len(times) - 1))]:.1f}" for q in (.5, .99, .999, 1)), end="; ")
threads = [threading.Thread(target=run_probe, args=a) for a in [("read", 0), ("write", 0), ("sync", os.O_DSYNC)]]
[t.start() for t in threads]; [t.join() for t in threads]; print()
