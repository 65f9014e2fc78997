"""The Python half of a template. src/python.c calls load and describe in it, and begin_job and end_job in each job.

It follows imports.py. It is no module, and leaves in sys.modules only what the preloaded modules import.
"""

import builtins
import os
import sys

__builtins__ = dict(vars(builtins))  # a job may replace any of them
STANDARD = os.path.dirname(os.__file__)
LC_CTYPE = os.environ.get("LC_CTYPE")  # which Python sets as it starts in the C locale: see PEP 538
REPORT = "SWARMBOX_REHEARSAL"  # in a rehearsal, this variable has the descriptor for what it finds


def borrow(name: str) -> object:
    """Imports a built-in module, and leaves no sign of that."""
    was_there = name in sys.modules
    module = __import__(name)
    if not was_there and (name != "atexit" or sys.version_info >= (3, 10)):  # or a second would replace it
        del sys.modules[name]
    return module


atexit, gc, marshal, time = map(borrow, ["atexit", "gc", "marshal", "time"])
io, signal, thread, weakref = map(borrow, ["_io", "_signal", "_thread", "_weakref"])
audit, gettrace, getprofile = sys.audit, sys.gettrace, sys.getprofile  # for python.c
STREAMS = id(sys.stdout), id(sys.stderr)  # a reference would keep them from their last flush
Generator = type(_ for _ in ())
# The standard library's callbacks that only take a dead object out of a collection.
FORGETTERS = {"_destroy", "_removeHandlerRef", "WeakSet.__init__.<locals>._remove"}
FORGETTERS |= {f"Weak{kind}Dictionary.__init__.<locals>.remove" for kind in ("Key", "Value")}
Mark = type("Mark", (), {})

marks: list = []  # one object that is known to be the job's
rehearsal: dict = {}  # what rehearse has found
unseeded: list = []  # the generators of random numbers that a new interpreter would seed anew


def refuse(why: str) -> None:
    os.write(2, why.encode())
    os._exit(1)


def generators() -> list:
    """Returns each generator of random numbers, with its state."""
    found = []
    plain, bits = sys.modules.get("_random"), sys.modules.get("numpy.random.bit_generator")
    for each in gc.get_objects():
        if plain and issubclass(type(each), plain.Random) and type(each).__name__ != "SystemRandom":
            found.append((each, repr(plain.Random.getstate(each))))
        elif bits and issubclass(type(each), bits.BitGenerator):
            found.append((each, repr({k: v.tolist() if hasattr(v, "tolist") else v for k, v in each.state["state"].items()})))
    return found


def has_drawn(generator: object) -> bool:
    if hasattr(generator, "getstate"):
        return generator.getstate()[1][-1] != 624  # the position in a Mersenne Twister that is new
    unused = type(generator)(generator._seed_seq)
    return unused.random_raw() != generator.random_raw()


class Spy:
    """Notes what the imports depend on, and refuses those that do what a job would not inherit."""

    EFFECTS = ("os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.link", "os.symlink", "os.chmod", "os.truncate")
    PROCESSES = ("os.fork", "os.posix_spawn", "os.system", "subprocess.Popen", "socket.connect", "socket.getaddrinfo")

    def __init__(self) -> None:
        self.importing: list = []
        self.found: dict = {"modules": set(), "variables": set(), "paths": set(), "listed": set()}
        bootstrap, environment = sys.modules["_frozen_importlib"], type(os.environ)
        self.find_and_load, bootstrap._find_and_load = bootstrap._find_and_load, self.on_import
        self.watch(environment, "__getitem__", lambda _, name: self.found["variables"].add(os.fsdecode(name)))
        self.watch(environment, "__iter__", lambda _: self.found["variables"].add("*"))
        for name in "stat", "lstat", "access":
            self.watch(os, name, lambda path=None, *_: self.on_path(path))
        for name in "urandom", "getrandom", "getpid", "getuid", "geteuid":
            self.watch(os, name, lambda *_, name=name: self.on_own_value(f"os.{name}()"))
        arguments = type("list", (list,), {})
        for name in "__getitem__", "__iter__", "__len__", "__contains__":
            self.watch(arguments, name, lambda *_: self.on_own_value("sys.argv"))
        sys.argv = arguments(sys.argv)
        sys.addaudithook(self.on_event)

    def watch(self, owner: object, name: str, note: object) -> None:
        real = getattr(owner, name, None)

        def watched(*args: object, **options: object) -> object:
            if self.importing:
                note(*args)
            return real(*args, **options)

        if real:
            setattr(owner, name, watched)

    def on_import(self, name: str, importer: object) -> object:
        self.found["modules"].add(name.partition(".")[0])
        self.importing.append(name)
        try:
            return self.find_and_load(name, importer)
        finally:
            self.importing.pop()

    def on_path(self, path: object, kind: str = "paths") -> None:
        if isinstance(path, (str, bytes, os.PathLike)):
            self.found[kind].add(os.path.abspath(os.fsdecode(path)))

    def on_own_value(self, what: str) -> None:
        name = self.importing[-1]
        file = getattr(sys.modules.get(name), "__file__", None) or ""
        is_standard = file.startswith(STANDARD + "/") and "-packages/" not in file
        if not is_standard and not name.startswith("numpy.random") and not self.is_seeding():
            refuse(f"{name} uses {what} when it is imported")

    def is_seeding(self) -> bool:
        """Says whether the caller is numpy, which takes 128 bits for a generator that each job will seed again."""
        caller = sys._getframe(4)
        return caller.f_code.co_name == "getrandbits" and caller.f_locals.get("k") == 128 and "numpy" in sys.modules

    def on_event(self, event: str, args: tuple) -> None:
        if not self.importing:
            return
        writes = event in self.EFFECTS or (event == "open" and args[2] & (os.O_WRONLY | os.O_RDWR))
        if writes and not isinstance(args[0], int) and "__pycache__" not in str(args[0]) and args[0] != os.devnull:
            refuse(f"{self.importing[-1]} changes {args[0]} when it is imported")
        if event in self.PROCESSES:
            refuse(f"{self.importing[-1]} calls {event} when it is imported")
        if event in ("open", "os.listdir", "os.scandir") and "__pycache__" not in str(args[0]):
            self.on_path("." if args[0] is None else args[0], "paths" if event == "open" else "listed")


def names_in_startup_files() -> set:
    """Returns the quoted words of the code that ran before any spy could, which may be variables that it read."""
    paths = [getattr(sys.modules.get(name), "__file__", None) for name in ("sitecustomize", "usercustomize")]
    paths += [f"{at}/{name}" for at in filter(os.path.isdir, sys.path) for name in os.listdir(at) if name.endswith(".pth")]
    names = {"PYTHONUSERBASE"}
    for path in filter(None, paths):
        with open(path, "rb") as file:
            names.update(filter(str.isidentifier, os.fsdecode(file.read()).replace("'", '"').split('"')))
    return names


def rehearse(modules: list, saver: str, report: int) -> None:
    """Imports the modules in a child, whose spies no job inherits. It ends as Python does, so all that they print shows."""
    os.dup2(os.open(saver, os.O_RDONLY), 0)  # any file will do
    spy = Spy()
    spy.found["variables"] |= names_in_startup_files()
    import_all(modules)
    if os.lseek(0, 0, os.SEEK_CUR):
        refuse("a module reads standard input when it is imported")
    # sympy draws the first index of its dummies, which reseed repeats, and the order of its deductions.
    dummy, sympys = getattr(sys.modules.get("sympy"), "Dummy", None), sys.modules.get("sympy.core.random")
    harmless = [getattr(dummy, "_prng", None), getattr(sympys, "rng", None), getattr(sympys, "_assumptions_rng", None)]
    states = [(state, each not in harmless and has_drawn(each)) for each, state in generators()]
    with open(report, "wb") as out:
        marshal.dump({**spy.found, "states": dict(states)}, out)
    sys.exit()


def process_state() -> dict:
    """Returns what the kernel keeps for this process, and would not give to a job."""

    def read(name: str) -> list:
        with open("/proc/self/" + name, "rb") as file:
            return file.readlines()

    settings = (b"Umask", b"SigPnd", b"ShdPnd", b"SigBlk", b"Seccomp", b"NoNewPrivs", b"Cpus_allowed", b"Uid", b"Gid", b"Cap")
    return {
        "open files": [(fd, os.path.realpath("/proc/self/fd/" + fd)) for fd in os.listdir("/proc/self/fd")],
        "standard streams": (sys.stdin, sys.stdout, sys.stderr),
        "threads": thread._count(),
        "signal handlers": [signal.getsignal(number) for number in range(1, signal.NSIG)],
        "timers": ([signal.getitimer(which) for which in range(3)], read("timers")),
        "working directory": os.getcwd(),
        "environment": dict(os.environ),
        "limits": (read("limits"), os.nice(0), sys.getrecursionlimit()),
        "settings": [line for line in read("status") if line.startswith(settings)],
    }


def run_rehearsal() -> dict:
    """Runs our own command again. A mere fork would share what Python's start has drawn."""
    theirs, ours = os.pipe()
    if not os.fork():
        os.set_inheritable(ours, True)
        with open("/proc/self/cmdline", "rb") as file:
            command = file.read().split(b"\0")[:-1]
        os.execve(sys.executable, command, {**os.environ, REPORT: str(ours)})
    os.close(ours)
    with open(theirs, "rb") as report:
        found = report.read()
    if os.wait()[1]:
        os._exit(1)
    return marshal.loads(found)


def load(names: str, at_exit: object) -> None:
    modules = names.split()
    if REPORT in os.environ:
        rehearse(modules, os.environ.pop("LD_PRELOAD"), int(os.environ.pop(REPORT)))
    if len(os.listdir("/proc/self/fd")) != 4:
        refuse("Python keeps a file open when it starts")
    rehearsal.update(run_rehearsal())
    saver = os.environ.pop("LD_PRELOAD")
    os.unlink(saver)  # so that its pages are saved, and not its name

    # When atexit lets go of the argument, Python's collector gets the template's objects back, to finalize them.
    atexit.register(at_exit, type("Thaw", (), {"__del__": gc.unfreeze})())
    before = process_state()
    note_request(modules)
    import_all(modules)
    for what, state in process_state().items():
        if state != before[what]:
            refuse(f"a module changes the process's {what} when it is imported")
    # A generator that came out the same in both processes was given its seed, and must keep it.
    rehearsed, own = rehearsal.pop("states"), generators()
    unseeded.extend(each for each, state in own if state not in rehearsed)
    if any(rehearsed[state] for state in rehearsed.keys() - {state for _, state in own}):
        refuse("a module draws a random number when it is imported")


def describe(manifest: str, asked: bytes) -> None:
    """Writes what the worker needs to tell which jobs fit: see ../manifest.go."""
    site = sys.modules["site"]
    searched = [*sys.path, *site.getsitepackages(), site.getusersitepackages(), os.path.dirname(sys.executable)]
    for name in "PATH", "LD_LIBRARY_PATH":
        searched += os.environ[name].split(":") if name in os.environ else []
    sources = [vars(module).get("__file__") for module in sys.modules.values() if isinstance(module, type(sys))]
    sources = [source for source in sources if source]
    searched += [*rehearsal.pop("listed"), *map(os.path.dirname, sources)]
    paths = [*rehearsal.pop("paths"), *sources, sys.executable, sys.prefix + "/pyvenv.cfg"]
    with open("/proc/self/maps") as maps:
        paths += [line[line.index("/") : -1] for line in maps if "/" in line]
    forms = os.path.abspath, os.path.realpath
    entries = {
        "variable": rehearsal.pop("variables") | set(os.fsdecode(asked).split()),
        "module": rehearsal.pop("modules"),
        "path": {form(path) for path in set(paths) for form in forms},
        "searched": {form(path) for path in set(searched) for form in forms},
        "directory": [os.getcwd()],
        "entry": os.listdir(),
    }
    with open(manifest, "wb") as out:
        out.writelines(os.fsencode(f"{kind} {value}\0") for kind, values in entries.items() for value in values)
    sys.stdout.flush()
    sys.stderr.flush()
    del searched, sources, paths, entries, out, maps
    gc.collect()
    gc.freeze()  # or a job's first full collection would copy every page


def reseed() -> None:
    for generator in unseeded:
        if hasattr(generator, "getstate"):
            generator.seed()
        else:
            generator.__init__()
    modules = sys.modules
    if "sympy" in modules:
        dummy = modules["sympy"].Dummy
        dummy._base_dummy_index = dummy._prng.randint(10**6, 9 * 10**6)
    if "_ssl" in modules:
        modules["_ssl"].RAND_add(os.urandom(32), 32)
    if "multiprocessing" in modules:
        modules["multiprocessing"].current_process().authkey = os.urandom(32)


def begin_job(argv: list, command: list, environment: list) -> bool:
    """Makes this the job's own interpreter. If it returns False, or raises, the job runs without preload."""
    if opts_out(argv, command) or conflicts(argv, command):
        return False
    sys.argv[:] = argv
    marks.append(Mark())
    if hasattr(sys, "orig_argv"):
        sys.orig_argv[:] = command
    os.environ._data.clear()
    os.environ._data.update(variable.split(b"=", 1) for variable in environment)
    reseed()
    if "threading" in sys.modules:
        sys.modules["threading"].main_thread()._native_id = thread.get_native_id()
    if "logging" in sys.modules:
        logging = sys.modules["logging"]
        logging._startTime = time.time() if isinstance(logging._startTime, float) else time.time_ns()
    if LC_CTYPE:
        os.environ["LC_CTYPE"] = LC_CTYPE
    return True


def is_inert(each: object) -> bool:
    """Says whether nothing would show if this object, whose type has a finalizer or a callback, were never destroyed."""
    kind = type(each)
    if kind in (io.BytesIO, io.StringIO):
        return True
    if kind in (io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper):
        return each.closed  # an open one may be flushed, or cause a ResourceWarning
    if kind is Generator:
        return each.gi_frame is None
    if issubclass(kind, weakref.ref):
        callback = weakref.ref.__callback__.__get__(each)
        return callback is None or callback.__qualname__.removeprefix(weakref.ref.__name__ + ".") in FORGETTERS
    return False


def end_job(get_objects: object = gc.get_objects, listdir: object = os.listdir) -> bool:
    """Flushes the job's output and returns True, unless the rest of Python's finalization could make a difference."""
    if thread._count() or (id(sys.stdout), id(sys.stderr)) != STREAMS:
        return False
    # Compiled code, such as sqlite3's, may write to its file when it is destroyed, and shows no finalizer for that.
    if listdir("/proc/self/fd") != ["0", "1", "2", "3"]:
        return False
    objects = get_objects()  # only the job's own, since the template's are frozen
    kinds = set(map(type, objects))
    if Mark not in kinds:  # the job has frozen its own too
        return False
    kinds = {kind for kind in kinds if issubclass(kind, weakref.ref) or has_finalizer(kind)}
    if not all(map(is_inert, [each for each in objects if type(each) in kinds])):
        return False
    sys.stdout.flush()
    sys.stderr.flush()
    return True


def has_finalizer(kind: type) -> bool:
    return any("__del__" in vars(base) for base in kind.__mro__)


def set_modules_aside(thaw: object) -> tuple:
    """Saves most of a finalization that cannot be skipped. The caller never releases them."""
    kept = sys.modules.copy()
    sys.modules.clear()
    return kept, thaw
