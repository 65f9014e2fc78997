# Programs that must do the same warm as cold. Each begins at a line of ###, which names it.
### exit code
raise SystemExit(7)
### exit with a message
import sys; sys.exit("no")
### exit at once
import os; print("lost"); os._exit(3)
### traceback
import numpy
def f(): numpy.linalg.inv(numpy.zeros((2, 2)))
try: {}["x"]
finally: f()
### syntax error
def (
### interrupt
import os, signal, time
os.kill(os.getpid(), signal.SIGINT); time.sleep(60)
### terminate
import os; print("a", flush=True); os.kill(os.getpid(), 15)
### crash
import ctypes; ctypes.string_at(0)
### alarm
import signal, time
def late(*_): raise TimeoutError
signal.signal(signal.SIGALRM, late)
try: signal.setitimer(signal.ITIMER_REAL, 0.01); time.sleep(60)
except TimeoutError: print("late")
### broken pipe
import os; r, w = os.pipe(); os.close(r); os.write(w, b"x")
### stdout closed under it
import os; print("x"); os.close(1)
### atexit
import atexit
atexit.register(print, 1); atexit.register(print, 2)
### atexit run early
import atexit; atexit._run_exitfuncs(); import json; print(json.dumps(1))
### atexit cleared
import atexit; atexit._clear()
class A:
    def __del__(self): print("del")
a = A()
### a file that is never closed
f = open("out", "w"); f.write("kept")
### a file that is frozen
import gc; f = open("out", "w"); f.write("kept"); gc.freeze()
### a file that a preloaded module keeps
import numpy; numpy.kept = open("out", "w"); numpy.kept.write("kept")
### a database that is never closed
import sqlite3

database = sqlite3.connect("out")
database.executescript("pragma journal_mode = wal; create table t(a)")
### finalizers
import weakref
class A:
    def __del__(self): print("del")
class B: pass
def g():
    try: yield
    finally: print("generator")
a, b, it = A(), B(), g(); next(it); weakref.finalize(b, print, "finalize")
### a wrapped stdout
import io, sys; sys.stdout = io.TextIOWrapper(sys.stdout.buffer, encoding="utf-16"); print("é")
### the C library's buffers
import ctypes; ctypes.CDLL(None).printf(b"from C")
### a thread that outlives main
import threading
threading.Thread(target=lambda: (threading.main_thread().join(), print("thread"))).start()
### multiprocessing
import multiprocessing, os, sys
if __name__ == "__main__":
    for method in ["fork"] + ["spawn"] * (sys.argv[0] != "-"):
        with multiprocessing.get_context(method).Pool(2) as pool: print(pool.map(abs, [-1, -2]))
### a child
import subprocess, sys
subprocess.run([sys.executable, "-c", "import os, sys; print('numpy' in sys.modules, sorted(os.environ))"])
### its own process
import os, resource, signal, sys, threading
own = lambda name: open("/proc/self/" + name).read()
print(own("cmdline"), own("comm"), os.readlink("/proc/self/exe"), os.listdir("/proc/self/fd"), os.listdir("/dev/shm"))
print(sorted(v for v in own("environ").split("\0") if v and "SWARMBOX_ID" not in v), os.environ["SWARMBOX_ID"] in own("environ"))
print([line for line in own("status").splitlines() if line.startswith(("Cap", "NoNew", "Seccomp", "SigBlk", "SigIgn", "Umask"))])
print(own("limits"), threading.main_thread().native_id == os.getpid(), os.getppid(), os.getcwd(), os.environ["OWN"])
signal.signal(signal.SIGUSR1, lambda *_: print("got")); signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
### its own interpreter
import inspect, sys
print(sys.argv, sys.orig_argv, sys.path, sys.flags, sorted(globals()), __name__, [f.function for f in inspect.stack()])
print(sys.stdin.encoding, sys.stdin.seekable(), sys.stdout.line_buffering, repr(sys.stdin.read()))
### the depth of recursion
def depth(n):
    try: return depth(n + 1)
    except RecursionError: return n
print(depth(0))
### a larger stack
import json, resource, sys
resource.setrlimit(resource.RLIMIT_STACK, (64 << 20, resource.getrlimit(resource.RLIMIT_STACK)[1])); sys.setrecursionlimit(10**6)
print(len(json.loads("[" * 100_000 + "]" * 100_000)))
### a heap that grows and shrinks
import ctypes, sys
for _ in range(3):
    blocks = [bytes(10_000) + b"x" for _ in range(3000)]; del blocks; ctypes.CDLL(None).malloc_trim(0)
    print(any(any(bytearray(50_000)) for _ in range(20)), len([sys.intern(f"name{i}") for i in range(50_000)]))
### linear algebra
import numpy
numpy.random.seed(1); a = numpy.random.rand(300, 300)
print(round((a @ a).sum()), round(numpy.linalg.eigvalsh(a + a.T)[-1], 6))
### a tracer
import sys
sys.setprofile(lambda frame, event, _: frame.f_code.co_name in ("end_job", "is_inert") and print(event))
### replaced builtins
import builtins, os, sys
print("x"); os.getcwd = builtins.map = builtins.vars = None; sys.modules["gc"] = None
### out of memory
hog = b"x" * (1 << 30)
