"""A job as it goes on the wire, and what its tag says to a trainer that resumes.

A feed outlives its keys, so it may hold the result of another program under the same key. A tag
begins with a fingerprint of the whole request, which tells them apart, and ends with who sent it.
"""

import copy
import functools
import hashlib
import itertools
import math
import re
import secrets
from collections.abc import Mapping

from ._proto import api_pb2 as pb
from ._types import TRY_LABEL, Job, to_argv, to_bytes

_FINGERPRINT_BYTES = 16
_RERUN_MARK = "~rerun"
_MAX_KEY_BYTES, _MAX_LABEL_BYTES = 512, 1024  # the platform's limits

_KEY, _TAG = pb.CreateRequest.KEY_FIELD_NUMBER, pb.CreateRequest.TAG_FIELD_NUMBER
_STDIN, _FILES = pb.CreateRequest.STDIN_FIELD_NUMBER, pb.CreateRequest.FILES_FIELD_NUMBER
_FIRST_ATTEMPT = pb.CreateRequest(first_attempt=True).SerializeToString()
_CONTENT = pb.File.CONTENT_FIELD_NUMBER


@functools.lru_cache(maxsize=1 << 14)
def field_head(number: int, length: int) -> bytes:
    """Return what goes before the bytes of a field. A message is its fields, in any order."""
    head = bytearray()
    for varint in number << 3 | 2, length:
        while varint >= 0x80:
            head.append(varint & 0x7F | 0x80)
            varint >>= 7
        head.append(varint)
    return bytes(head)


class Request:
    """An encoded CreateRequest. It refers to the job's input, which protobuf would copy thrice."""

    __slots__ = (
        "_credentials",
        "_pieces",
        "_try_label",
        "batch_limit",
        "doubtful_since",
        "first_attempt",
        "key",
        "minted",
        "sent",
        "tag",
        "withdrawn",
    )

    def __init__(self, job: Job, run: str, key: str) -> None:
        self.key = key
        self.tag = b""
        self.minted = not job.key
        """The SDK made up its key, so nobody else can have sent it."""
        self.first_attempt = self.minted
        """Its key is known never to have been sent."""
        self.doubtful_since = math.inf
        """When it was first sent with no word of whether it started."""
        self.sent = False
        self.batch_limit = math.inf
        """How many requests its call may have, since a larger one was rejected as a whole."""
        self.withdrawn = False
        """Its job has an outcome, or a later try."""
        pieces = [_settings(job, run).SerializeToString(deterministic=True)]
        if job.stdin:
            stdin = to_bytes(job.stdin)
            pieces += field_head(_STDIN, len(stdin)), stdin
        # Sorted, so that a job built again in another order is still the same request.
        for path in sorted(job.files) if job.files else ():
            content = to_bytes(job.files[path])
            file = _file_without_content(path, path in job.executable)
            file += field_head(_CONTENT, len(content))
            pieces += field_head(_FILES, len(file) + len(content)), file, content
        self._pieces = tuple(pieces)
        self._try_label = b""
        # Kept out of the tag, which is stored with the result and must outlast a token.
        self._credentials = _credentials(*job.registry_auth) if job.registry_auth else ()
        key.encode()  # so that a key which is not text fails here, and not in the background

    @property
    def labels(self) -> Mapping[str, str]:
        return pb.CreateRequest.FromString(self._pieces[0]).labels

    def stamp(self, life: bytes) -> None:
        """Give it a tag. `life` is different each time that a run is opened."""
        digest = hashlib.sha256()
        for piece in self._asked():
            digest.update(piece)
        self.tag = digest.digest()[:_FINGERPRINT_BYTES] + life

    def as_try(self, job_key: str, number: int) -> "Request":
        """Return a later try of the same job."""
        again = copy.copy(self)
        again.key, again.first_attempt = key_of_try(job_key, number), self.minted
        again.doubtful_since, again.withdrawn, again.sent = math.inf, False, False
        if self.tag:
            labels = {TRY_LABEL: f"{fingerprint(self.tag).hex()} {number}"}
            texts = itertools.chain(*self.labels.items(), *labels.items())
            fits = sum(len(text.encode()) for text in texts) <= _MAX_LABEL_BYTES
            again._try_label = pb.CreateRequest(labels=labels).SerializeToString() if fits else b""
        return again

    def pieces(self) -> tuple[bytes, ...]:
        pieces = self._asked() + self._credentials
        if self.first_attempt:
            return *pieces, _FIRST_ATTEMPT  # a minted key has no tag
        return (*pieces, field_head(_TAG, len(self.tag)), self.tag) if self.tag else pieces

    def _asked(self) -> tuple[bytes, ...]:
        key = self.key.encode()
        return (*self._pieces, self._try_label, field_head(_KEY, len(key)), key)


class RequestMaker:
    """Makes the requests of one opening of a run. Any thread may use it."""

    def __init__(self, run: str, *, named: bool) -> None:
        self._run = run
        self._named = named
        self._life = secrets.token_bytes(8)
        self._key_prefix = secrets.token_urlsafe(12)
        self._key_numbers = itertools.count()

    def make(self, job: Job) -> Request:
        if not job.key:
            return Request(job, self._run, f"{self._key_prefix}-{next(self._key_numbers)}")
        if _RERUN_MARK in job.key:
            raise ValueError(f"the key {job.key!r} has {_RERUN_MARK!r}, which is kept for reruns")
        request = Request(job, self._run, job.key)
        if self._named:  # so it may be submitted again after a crash
            request.stamp(self._life)
        return request


@functools.lru_cache(maxsize=1 << 10)
def _file_without_content(path: str, executable: bool) -> bytes:
    return pb.File(path=path, executable=executable).SerializeToString()


def _credentials(username: str, password: str) -> tuple[bytes, ...]:
    auth = pb.RegistryAuth(username=username, password=password)
    return (pb.CreateRequest(registry_auth=auth).SerializeToString(),)


def _settings(job: Job, run: str) -> pb.CreateRequest:
    # A field costs about as much to set empty as full, so the seldom used are looked at first.
    request = pb.CreateRequest(run=run, command=to_argv(job.command))
    for name, value in job.labels.items():
        request.labels[name] = value
    for name, value in job.env.items():
        request.env[name] = value
    if job.output_files:
        request.output_files.extend(job.output_files)
    if job.cpu_millis or job.memory_mib:
        request.cpu_millis, request.memory_mib = job.cpu_millis, job.memory_mib
    if job.timeout_s or job.max_result_bytes:
        request.timeout_s, request.max_result_bytes = job.timeout_s, job.max_result_bytes
    if job.image or job.user or job.disk_mib:
        request.image, request.user, request.disk_mib = job.image, job.user, job.disk_mib
    if job.idle or job.allow_network:
        request.idle = job.idle
        request.allow_network.extend(job.allow_network)
    if job.root or job.writable_root:
        request.root, request.writable_root = job.root, job.writable_root
    return request


def fingerprint(tag: bytes) -> bytes:
    return tag[:_FINGERPRINT_BYTES]


def labelled_try(labels: Mapping[str, str]) -> tuple[bytes, int] | None:
    """Return the fingerprint of a sandbox's job and the number of its try, if it is a later one."""
    found = re.fullmatch(r"([0-9a-f]{32}) ([0-9]{1,4})", labels.get(TRY_LABEL, ""))
    return (bytes.fromhex(found[1]), int(found[2])) if found else None


def key_of_try(job_key: str, number: int) -> str:
    key = f"{job_key}{_RERUN_MARK}{number}"
    if len(key.encode()) <= _MAX_KEY_BYTES:
        return key
    return key_of_try(hashlib.sha256(job_key.encode()).hexdigest(), number)
