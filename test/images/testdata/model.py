"""Checks /m against a model of its files, makes random changes to both, and prints the model.

Usage: model.py SEED CHANGES [forked], with the last model on standard input. With none, the model is what the image has.
"""
import copy, errno, os, pickle, random, shutil, stat, sys

TOP, NAMES, BLOCK = b"/m", [b"a", b"b", b"c", b"d", b"e", b".wh.a", b"\xff\n", b"n" * 40], 4096

class Node:
    def __init__(self, mode, content):
        # A directory has a dict of nodes, and a link its target. A write to a lower node changes only the name that it goes by.
        self.mode, self.content, self.owner, self.attributes, self.modified, self.is_lower = mode, content, (0, 0), {}, None, False

def read(path):
    s = os.lstat(path)
    node = Node(s.st_mode, None)
    if stat.S_ISDIR(s.st_mode):
        node.content = {name: read(path + b"/" + name) for name in os.listdir(path)}
    elif stat.S_ISLNK(s.st_mode):
        node.content = os.readlink(path)
    elif stat.S_ISREG(s.st_mode):
        os.close(os.open(path, os.O_RDONLY | os.O_DIRECT))
        with open(path, "rb") as file:
            node.content = file.read()
    node.attributes = {key: os.getxattr(path, key, follow_symlinks=False) for key in os.listxattr(path, follow_symlinks=False)}
    node.owner, node.modified, node.number = (s.st_uid, s.st_gid), s.st_mtime_ns, float(s.st_ino)  # as JavaScript has it
    return node

def walk(node, path=TOP, parent=None, name=None):
    yield path, node, parent, name
    for name in sorted(node.content) if stat.S_ISDIR(node.mode) else ():
        yield from walk(node.content[name], path + b"/" + name, node, name)

def check(model, with_times):
    wanted, found = ({path: node for path, node, *_ in walk(root)} for root in (model, read(TOP)))
    assert wanted.keys() == found.keys(), wanted.keys() ^ found.keys()
    first_names = {}
    for path, want in wanted.items():
        got = found[path]
        assert (want.mode, want.owner, want.attributes) == (got.mode, got.owner, got.attributes), (path, vars(want), vars(got))
        assert stat.S_ISDIR(want.mode) or want.content == got.content, path
        assert want.modified == got.modified or not with_times, path
        assert first_names.setdefault(("model", id(want)), path) == first_names.setdefault(("disk", got.number), path), path
        want.modified = got.modified

def own(parent, name):
    if parent.content[name].is_lower and not stat.S_ISDIR(parent.content[name].mode):
        parent.content[name] = copy.deepcopy(parent.content[name])
    parent.content[name].is_lower = False
    return parent.content[name]

def change(model):
    everything = list(walk(model))
    at, directory, *_ = random.choice([each for each in everything if stat.S_ISDIR(each[1].mode)])
    new = random.choice(NAMES)
    to, is_free = at + b"/" + new, new not in directory.content
    path, node, parent, name = random.choice(everything)
    is_file, is_directory = stat.S_ISREG(node.mode), stat.S_ISDIR(node.mode)
    do = random.choice("file file file mkdir mkdir symlink fifo link write write truncate chmod chown attribute date remove move move move".split())
    if do == "file" and is_free:
        directory.content[new] = Node(stat.S_IFREG | 0o644, random.randbytes(random.choice([0, 1, BLOCK, 5000, 70000])))
        with open(to, "wb") as file:
            file.write(directory.content[new].content)
    elif do == "mkdir" and is_free:
        os.mkdir(to); directory.content[new] = Node(stat.S_IFDIR | 0o755, {})
    elif do == "symlink" and is_free:
        os.symlink(path, to); directory.content[new] = Node(stat.S_IFLNK | 0o777, path)
    elif do == "fifo" and is_free:
        os.mkfifo(to); directory.content[new] = Node(stat.S_IFIFO | 0o644, None)
    elif parent is None:
        pass
    elif do == "link" and is_free and not is_directory:
        os.link(path, to, follow_symlinks=False); directory.content[new] = own(parent, name)
    elif do == "write" and is_file:
        offset, data, node = random.choice([0, 3, 3 * BLOCK, 200000]), random.randbytes(random.choice([1, 2 * BLOCK])), own(parent, name)
        with open(path, "r+b") as file:
            file.seek(offset); file.write(data)
        node.content = node.content[:offset].ljust(offset, b"\0") + data + node.content[offset + len(data):]
    elif do == "truncate" and is_file:
        size, node = random.choice([0, 7, BLOCK, 300000]), own(parent, name)
        os.truncate(path, size); node.content = node.content[:size].ljust(size, b"\0")
    elif do == "chmod" and (is_file or is_directory):
        own(parent, name).mode = stat.S_IFMT(node.mode) | random.randrange(0o2000)
        os.chmod(path, parent.content[name].mode)
    elif do == "chown":
        own(parent, name).owner = random.choice([0, 7, 65535]), random.choice([0, 1000])
        os.lchown(path, *parent.content[name].owner)
    elif do == "attribute" and (is_file or is_directory):
        key, value = random.choice(["user.a", "user.overlay.opaque"]), random.choice([b"", b"y"])
        os.setxattr(path, key, value); own(parent, name).attributes[key] = value
    elif do == "date":
        os.utime(path, ns=(0, random.randrange(2 * 10**18)), follow_symlinks=False); own(parent, name)
    elif do == "remove" and len(list(walk(node))) < len(everything) / 8:
        (shutil.rmtree if is_directory else os.remove)(path); del parent.content[name]
    elif do == "move" and not (to + b"/").startswith(path + b"/") and directory.content.get(new) is not node:
        try:
            os.rename(path, to)
        except OSError as error:
            assert error.errno == errno.EXDEV or not is_free, error  # an overlay moves no directory that has a long path
        else:
            directory.content[new] = own(parent, name); del parent.content[name]

os.umask(0o22)
random.seed(sys.argv[1])
saved = sys.stdin.buffer.read()
model = pickle.loads(saved) if saved else read(TOP)
check(model, with_times=True)
for _, node, *_ in walk(model) if sys.argv[3:] else ():
    node.is_lower = True
for _ in range(int(sys.argv[2])):
    change(model)
check(model, with_times=False)
sys.stdout.buffer.write(pickle.dumps(model))
