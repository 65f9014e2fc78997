# Known issue (Verdicts): If a program with threads gets SIGSTOP and SIGCONT while it waits in `splice`, that call fails with `EINTR`.
# Outside a sandbox it would go on.

"""A child stops and continues its parent, which has two threads, and then feeds its splice. With --control it only feeds it."""

from rig import CONTROL, small_cluster, verdict

PROGRAM = f"""
import ctypes, os, signal, socket, sys, threading, time
source, feed = os.pipe()
sink, _ = socket.socketpair()
if os.fork() == 0:
    for sent in [] if {CONTROL} else [signal.SIGSTOP, signal.SIGCONT]:
        time.sleep(1)
        os.kill(os.getppid(), sent)
    time.sleep(1)
    os.write(feed, b"x")
    os._exit(0)
threading.Thread(target=time.sleep, args=[60], daemon=True).start()
if ctypes.CDLL(None, use_errno=True).splice(source, None, sink.fileno(), None, ctypes.c_size_t(1), 0) != 1:
    sys.exit(os.strerror(ctypes.get_errno()))
"""

seen = small_cluster().up().api.run(command=["python3", "-c", PROGRAM])
verdict(not seen.succeeded, f"the program ends with {seen}")
