"""A small OCI registry, whose answers can be delayed or replaced. Its images have busybox, GNU tar, an archive to unpack, and a file /version."""
import functools, gzip, hashlib, http.server, io, json, os, platform, re, shutil, subprocess, tarfile, threading, time

MANIFEST = "application/vnd.oci.image.manifest.v1+json"
DIRECTORY = object()
DATA_FILES = 400


def pack(entries):
    """Each entry is a path, and its bytes, a link's target or DIRECTORY. Returns the archive, gzipped, and its digest before that."""
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as tar:
        for path, content in entries:
            info = tarfile.TarInfo(path)
            info.mode = 0o755
            if content is DIRECTORY:
                info.type = tarfile.DIRTYPE
            elif isinstance(content, str):
                info.type, info.linkname = tarfile.SYMTYPE, content
            else:
                info.size = len(content)
            tar.addfile(info, io.BytesIO(content) if info.size else None)
    return gzip.compress(packed.getvalue(), 1, mtime=0), digest_of(packed.getvalue())


def digest_of(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


def with_libraries(program, folder):
    libraries = re.findall(r"/\S+", subprocess.check_output(["ldd", shutil.which(program)], text=True))
    return [(path, open(source, "rb").read()) for path, source in ({f"{folder}/{program}": shutil.which(program)} | {path[1:]: path for path in libraries}).items()]


@functools.cache
def tools_layer():
    """What a Job's program needs."""
    return pack(dict(entry for program in ("sh", "sleep", "seq") for entry in with_libraries(program, "bin")).items())


@functools.cache
def base_layer():
    """The archive is a source tree that is larger than its sandbox's memory, with links that lead out of their directories."""
    tree = [entry for n in range(200) for entry in [(f"src/{n}", DIRECTORY), (f"src/{n}/LICENSE", "../LICENSE")] + [(f"src/{n}/{i}.c", bytes(4000)) for i in range(100)]]
    return pack([("bin/busybox", open(shutil.which("busybox"), "rb").read()), *with_libraries("tar", "opt")]
                + [(f"bin/{name}", "busybox") for name in ("sh", "cat", "gzip")] + [("tree.tar.gz", pack(tree)[0])])


@functools.cache
def data_layer():
    """Too large for a worker to fetch before a start. Each file is named by its SHA-256, in a directory with a number."""
    files = [os.urandom(128 << 10) for _ in range(DATA_FILES)]
    return pack([(f"data/{n}/{hashlib.sha256(data).hexdigest()}", data) for n, data in enumerate(files)])


class Registry:
    """Every answer waits for `delay` seconds. `state` is up, down (it hangs up), or 404 (as a proxy in front of it might say)."""

    def __init__(self, address):
        self.host, self.blobs, self.tags, self.delay, self.state = "%s:%d" % address, {}, {}, 0, "up"
        registry = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def handle(self):
                if registry.state == "down":
                    return
                if self.rfile.peek(1)[:1] == b"\x16":  # clients try TLS first
                    self.wfile.write(b"HTTP/1.0 400 This is not TLS\r\n\r\n")
                else:
                    super().handle()

            def do_GET(self):
                status, headers, body = registry.answer(self.path)
                self.send_response(status)
                for name, value in (headers | {"Content-Length": len(body)}).items():
                    self.send_header(name, value)
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET

            def log_message(*_):
                pass

        server = http.server.ThreadingHTTPServer(address, Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def add(self, data, kind):
        self.blobs[digest_of(data)] = data
        return {"mediaType": kind, "digest": digest_of(data), "size": len(data)}

    def push(self, repository, version):
        """Points REPOSITORY:latest at a new image, and returns its digest."""
        layers = [base_layer(), *([data_layer()] if repository.startswith("large") else [tools_layer()] if repository == "tools" else []), pack([("version", f"{repository} {version}".encode())])]
        config = {"os": "linux", "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()], "config": {},
                  "rootfs": {"type": "layers", "diff_ids": [unzipped for _, unzipped in layers]}}
        manifest = {"schemaVersion": 2, "mediaType": MANIFEST, "config": self.add(json.dumps(config).encode(), "application/vnd.oci.image.config.v1+json"),
                    "layers": [self.add(data, "application/vnd.oci.image.layer.v1.tar+gzip") for data, _ in layers]}
        self.tags[repository] = self.add(json.dumps(manifest).encode(), MANIFEST)["digest"]
        return self.tags[repository]

    def answer(self, path):
        time.sleep(self.delay)
        if self.state == "404":
            return 404, {"Content-Type": "text/plain"}, b"404 page not found\n"
        if path == "/v2/":
            return 200, {"Content-Type": "application/json"}, b"{}"
        repository, kind, name = path.split("/")[-3:]
        digest = self.tags.get(repository) if name == "latest" else name
        if digest not in self.blobs:
            return 404, {"Content-Type": "application/json"}, b'{"errors": [{"code": "MANIFEST_UNKNOWN"}]}'
        return 200, {"Content-Type": MANIFEST if kind == "manifests" else "application/octet-stream", "Docker-Content-Digest": digest}, self.blobs[digest]
