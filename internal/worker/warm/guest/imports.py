"""What a warm job and a cold one share, so that they agree: the imports, and which programs go without them.

It is no module. template.py follows it in a template, and a call of import_first in a cold job: see src/importer.c.
"""

import os
import sys

# sympy imports these at its first sum or simplify, which would cost every job 50 ms or more.
SYMPYS_LATE_IMPORTS = "sympy.tensor.tensor", "sympy.sets.setexpr", "sympy.physics.units"
# These are without white space. See also checkPreparations in ../program.go.
VARIABLE_CHANGES = b"environ.setdefault(", b"environ.update(", b"environ.pop(", b"putenv("

asked_for: list = []  # the top-level names of the request's modules
imported: set = set()  # the top-level names of all that those have brought


def import_all(modules: list) -> None:
    before = set(sys.modules)
    try:
        for name in modules:
            __import__(name)
        for name in SYMPYS_LATE_IMPORTS if "sympy" in sys.modules else ():
            __import__(name)
    finally:
        imported.update(name.partition(".")[0] for name in sys.modules.keys() - before)


def note_request(modules: list) -> None:
    asked_for.extend(name.partition(".")[0].encode() for name in modules)


def is_script(program: str) -> bool:
    return program not in ("-c", "-m", "-", "")


def opts_out(argv: list, command: list) -> bool:
    """Says whether the program is an archive, or seems to prepare for its imports. The worker never sees a script of the image."""
    most_bytes = 1 << 20
    if is_script(argv[0]) and (not os.path.isfile(argv[0]) or argv[0].endswith((".zip", ".pyz"))):
        return True
    script = command[-len(argv)].replace(".", "/") + ".py" if argv[0] == "-m" else argv[0]
    if not os.path.isfile(script):
        return False
    with open(script, "rb") as file:
        text = file.read(min(os.path.getsize(script), most_bytes + 1))
    packed = b"".join(text.split())
    uses_of_path = packed.split(b"sys.path")[1:]
    if len(text) > most_bytes or any(use.lstrip(b"[-0123456789:]").startswith((b".insert", b"=")) for use in uses_of_path):
        return True
    return any(name in after for after in after_variable_changes(packed) for name in asked_for)


def after_variable_changes(packed: bytes) -> list:
    """Returns the text that follows the first change of each kind."""
    found = [packed.partition(change)[2] for change in VARIABLE_CHANGES]
    uses = packed.split(b"environ[")
    for index, use in enumerate(uses[1:], 1):
        after = use.partition(b"]")[2]
        if after.startswith(b"=") and not after.startswith(b"=="):
            return [*found, *uses[index:]]
    return found


def conflicts(argv: list, command: list) -> bool:
    """Says whether the imports have taken the place of a module beside the program, or runpy would warn of them."""
    program, directory = argv[0], "."
    if program == "-m":
        name = command[-len(argv)]
        if ("." in name and name in sys.modules) or name + ".__main__" in sys.modules:
            return True
    elif is_script(program) and ("/" in program or os.path.islink(program)):
        directory = os.path.dirname(os.path.realpath(program))
    listed = os.listdir(directory) if os.access(directory, os.R_OK) else []
    names = [name for name in listed if "." not in name or name.endswith((".py", ".pyc", ".so"))]
    return any(name.partition(".")[0] in imported for name in names)


class Guard:
    """The first finder. It has the job start again without its preload if the imports take too much memory, or would run a file of the job's own."""

    def __init__(self, most_bytes: int, began_ns: int, give_up: object) -> None:
        self.most_pages, self.began_ns, self.give_up = most_bytes // os.sysconf("SC_PAGE_SIZE"), began_ns, give_up
        self.now_ns = os.stat("/proc/self/statm").st_ctime_ns  # which is made as it is first looked up

    def check_memory(self) -> None:
        statm = os.open("/proc/self/statm", os.O_RDONLY)
        _, resident, of_files, *_ = map(int, os.read(statm, 256).split())
        os.close(statm)
        if resident - of_files > self.most_pages:
            self.give_up()

    def is_jobs_own(self, path: object) -> bool:
        try:
            return self.began_ns <= os.stat(path).st_ctime_ns <= self.now_ns
        except (OSError, TypeError):
            return False

    def find_spec(self, *wanted: object) -> object:
        self.check_memory()
        for finder in list(sys.meta_path):
            spec = finder is not self and hasattr(finder, "find_spec") and finder.find_spec(*wanted)
            if spec:
                if spec.has_location and (self.is_jobs_own(spec.origin) or self.is_jobs_own(spec.cached)):
                    self.give_up()
                return spec
        return None


def import_first(modules: list, most_bytes: int, began_ns: int, init: int) -> None:
    """Runs in a cold job, just before its program. If a module fails here, the program's own import of it fails too.

    The sandbox's init hears when the imports begin and end, so that they do not count against its limits: see its warm.c.
    """
    with open("/proc/self/cmdline", "rb") as file:
        command = [os.fsdecode(word) for word in file.read().split(b"\0")[:-1]]
    note_request(modules)
    argv, environment = list(sys.argv), dict(os.environ)

    def end(how: bytes) -> None:
        if init >= 0:
            os.write(init, how)
            os.read(init, 1)
            os.write(init, b".")  # a child of the imports may have the socket too
            os.close(init)

    def give_up() -> None:
        end(b"d")
        os.execvpe(command[0], command, environment)

    if init >= 0:
        os.set_inheritable(init, False)
        os.write(init, b"b")
    if sys.version_info < (3, 9) or opts_out(argv, command):
        return end(b"d")
    # A template has no program, and so lacks its directory.
    own = [] if sys.flags.isolated or getattr(sys.flags, "safe_path", False) else [sys.path.pop(0)]
    guard = Guard(most_bytes, began_ns, give_up)
    sys.meta_path.insert(0, guard)
    try:
        import_all(modules)
    finally:
        guard.check_memory()
        sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not guard]
        sys.path[:0] = own
        if conflicts(argv, command):
            give_up()
        end(b"k")
