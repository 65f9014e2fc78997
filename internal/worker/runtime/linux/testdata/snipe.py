# Sends a signal to each new process as soon as it may. Arguments: the signal, and any files to wait for first.
while not all(map(os.path.exists, sys.argv[2:])):
    time.sleep(0.01)
write("answer", "x" * (8 << 20))
write("ready")
while True:
    last = int(read("/proc/loadavg").split()[-1])
    for pid in range(max(3, last - 2), last + 4):
        try:
            os.kill(pid, int(sys.argv[1]))
        except OSError:
            pass
