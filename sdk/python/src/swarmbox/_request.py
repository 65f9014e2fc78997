"""A job as it goes on the wire, and what its tag says to a trainer that resumes.

A feed outlives its keys, so it may hold the result of another program under the same key. So the
tag of a job that can be resumed has a fingerprint of the whole request, which tells them apart, and
then says who sent it. Every tag ends with a seal, which no worker can make for itself.
"""

import copy
import functools
import hashlib
import hmac
import itertools
import math
import re
import secrets
from collections.abc import Mapping

from ._logins import auth_for
from ._proto import api_pb2 as pb
from ._types import TRY_LABEL, Job, default_isolation, to_argv, to_bytes

_FINGERPRINT_BYTES, _LIFE_BYTES, _SEAL_BYTES = 16, 8, 8
_RERUN_MARK = "~rerun"
_MAX_KEY_BYTES = 512  # the platform's limit

_KEY, _TAG = pb.CreateRequest.KEY_FIELD_NUMBER, pb.CreateRequest.TAG_FIELD_NUMBER
_STDIN, _FILES = pb.CreateRequest.STDIN_FIELD_NUMBER, pb.CreateRequest.FILES_FIELD_NUMBER
_FIRST_ATTEMPT = pb.CreateRequest(first_attempt=True).SerializeToString()
VOID = pb.CreateBatchRequest(void=True).SerializeToString()
"""Appended to a batch, it makes that bar its keys and start nothing."""
AS_ASKED, WHOLE_CPU_AND_MEMORY, WHOLE_DISK_TOO = range(3)
"""The sizes of a try."""
_CPU_AND_MEMORY = ("cpu_request_millis", "full_cpu_request_millis", "memory_request_mib")
_RAISED_IN_SIZE = ((), _CPU_AND_MEMORY, (*_CPU_AND_MEMORY, "disk_request_mib"))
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
        "_group",
        "_pieces",
        "_rejected_settings",
        "_try_label",
        "_untagged",
        "announced_until",
        "batch_limit",
        "doubtful_since",
        "fingerprint",
        "first_attempt",
        "key",
        "minted",
        "sent",
        "size",
        "tag",
        "withdrawn",
    )

    def __init__(self, job: Job, run: str, key: str, inherited: bytes = b"") -> None:
        """`inherited` is an encoded request, which has the settings that the job leaves out."""
        self.key = key
        self.tag = b""
        self.fingerprint = b""
        """Set if it may be submitted again after a crash."""
        self.minted = not job.key
        """The SDK made up its key, so nobody else can have sent it."""
        self.first_attempt = self.minted
        """Its key is known never to have been sent."""
        self.doubtful_since = math.inf
        """When it was first sent with no word of whether it started."""
        self.announced_until = math.inf
        """Until then, the next trainer would know of this try although it has not arrived."""
        self.sent = False
        self.batch_limit = math.inf
        """How many requests its call may have, since a larger one was rejected as a whole."""
        self.withdrawn = False
        """Its job has an outcome, or a later try."""
        self.size = AS_ASKED
        """Which requests are raised to its limits, since an earlier try was short of something."""
        self._rejected_settings: tuple[bytes, ...] = ()
        pieces = [inherited + _settings(job, run).SerializeToString(deterministic=True)]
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
        self._try_label = self._group = b""
        self._untagged: tuple[bytes, ...] = ()
        if job.priority:
            self.set_priority(job.priority)
        key.encode()  # so that a key which is not text fails here, and not in the background

    def set_priority(self, priority: int) -> None:
        """It is no part of the fingerprint, so a job can be resumed at another."""
        self._untagged += (pb.CreateRequest(priority=priority).SerializeToString(),)

    def use_auth(self, auth: pb.RegistryAuth | None) -> None:
        """It is kept out of the tag, which is stored with the result and must outlast a token."""
        if auth:
            self._untagged += (pb.CreateRequest(registry_auth=auth).SerializeToString(),)

    def follow_pull(self, pull: bytes | None) -> None:
        """Tell its scheduler of the last pull of its image, which may have gone to another."""
        if pull:
            self._untagged += (pull,)

    def use_group(self, asked: bytes, sent: bytes) -> None:
        """Only the first is in the fingerprint, and only the second is sent."""
        self._group = hashlib.sha256(asked).digest()
        self._untagged += (sent,)

    @property
    def labels(self) -> Mapping[str, str]:
        return pb.CreateRequest.FromString(self._pieces[0]).labels

    def take_fingerprint(self) -> None:
        digest = hashlib.sha256(self._group)
        for piece in self._asked():
            digest.update(piece)
        self.fingerprint = digest.digest()[:_FINGERPRINT_BYTES]

    def as_try(self, job_key: str, number: int) -> "Request":
        """Return a later try of the same job."""
        again = copy.copy(self)
        again.key, again.first_attempt = key_of_try(job_key, number), self.minted
        again.doubtful_since, again.withdrawn, again.sent = math.inf, False, False
        again._rejected_settings = ()
        if self.fingerprint:
            labels = {TRY_LABEL: f"{self.fingerprint.hex()} {number}"}
            again._try_label = pb.CreateRequest(labels=labels).SerializeToString()
            again.announced_until = -math.inf
        return again

    @property
    def requests_less(self) -> bool:
        """Whether its job names a request apart from its limits."""
        return self._settings_in(WHOLE_DISK_TOO) != self._pieces[0]

    def in_other_size(self) -> "Request | None":
        """Return the same try in a size that has not been rejected, a smaller one first."""
        rejected = (*self._rejected_settings, self._settings_in(self.size))
        for step in (1, 2):
            size = (self.size - step) % len(_RAISED_IN_SIZE)
            if self._settings_in(size) not in rejected:
                other = copy.copy(self)
                other.size, other._rejected_settings = size, rejected
                return other
        return None

    def _settings_in(self, size: int) -> bytes:
        if size == AS_ASKED:
            return self._pieces[0]
        settings = pb.CreateRequest.FromString(self._pieces[0])
        for name in _RAISED_IN_SIZE[size]:
            setattr(settings, name, 0)
        return settings.SerializeToString(deterministic=True)

    def pieces(self) -> tuple[bytes, ...]:
        pieces = (*self._asked(), *self._untagged, field_head(_TAG, len(self.tag)), self.tag)
        return (*pieces, _FIRST_ATTEMPT) if self.first_attempt else pieces

    def announcement(self) -> tuple[bytes, ...]:
        """Return a request to void, which puts this try's label in the run's list."""
        settings = pb.CreateRequest.FromString(self._pieces[0])
        key = key_of_try(self.key, secrets.randbits(64))
        request = pb.CreateRequest(run=settings.run, key=key, labels=settings.labels, idle=True)
        return request.SerializeToString(), self._try_label

    def as_void_batch(self) -> bytes:
        encoded = b"".join(self.pieces())
        return (
            field_head(pb.CreateBatchRequest.REQUESTS_FIELD_NUMBER, len(encoded)) + encoded + VOID
        )

    def _asked(self) -> tuple[bytes, ...]:
        key, pieces = self.key.encode(), self._pieces
        if self.size != AS_ASKED:
            pieces = (self._settings_in(self.size), *pieces[1:])
        return (*pieces, self._try_label, field_head(_KEY, len(key)), key)


class Sealer:
    """Seals tags with a secret that no worker has, so that none can forge a job's result."""

    def __init__(self, secret: bytes = b"") -> None:
        self.set_secret(secret)

    def set_secret(self, secret: bytes) -> None:
        self._has_secret = bool(secret)
        self._key = hashlib.sha256(b"the seal of a tag: " + secret).digest()

    def seal(self, text: bytes) -> bytes:
        return hashlib.blake2s(text, key=self._key, digest_size=_SEAL_BYTES).digest()

    def has_sealed(self, tag: bytes) -> bool:
        """For a tag that has a fingerprint. A cluster with no credentials trusts its workers."""
        text, seal = tag[:-_SEAL_BYTES], tag[-_SEAL_BYTES:]
        return not self._has_secret or hmac.compare_digest(self.seal(text), seal)


NO_SECRET = Sealer()


class RequestMaker:
    """Makes the requests of one opening of a run. Any thread may use it."""

    def __init__(
        self,
        run: str,
        *,
        named: bool,
        sealer: Sealer = NO_SECRET,
        priority: int = 0,
        pulls: Mapping[str, bytes] | None = None,
    ) -> None:
        """`sealer` is for the jobs that can be resumed, so the next trainer must have it too."""
        self._run = run
        self._named = named
        self._priority = priority
        self._pulls = pulls
        self._life = secrets.token_bytes(_LIFE_BYTES)
        self._sealer = sealer
        self._own_sealer = Sealer(secrets.token_bytes())
        self._key_prefix = secrets.token_urlsafe(12)
        self._key_numbers = itertools.count()

    def make(self, job: Job) -> Request:
        if job.key and _RERUN_MARK in job.key:
            raise ValueError(f"the key {job.key!r} has {_RERUN_MARK!r}, which is kept for reruns")
        request = Request(
            job, self._run, job.key or f"{self._key_prefix}-{next(self._key_numbers)}"
        )
        if self._priority and not job.priority:
            request.set_priority(self._priority)
        if job.image or job.registry_auth:
            request.use_auth(auth_for(job.image, job.registry_auth))
        if self._pulls:
            request.follow_pull(self._pulls.get(job.image))
        if job.group:
            request.use_group(*job.group._encode(self._pulls or {}))
        if job.key and self._named:
            request.take_fingerprint()
            text = request.fingerprint + self._life
            request.tag = text + self._sealer.seal(text)
        else:
            request.tag = self._own_sealer.seal(request.key.encode())
        return request


@functools.lru_cache(maxsize=1 << 10)
def _file_without_content(path: str, executable: bool) -> bytes:
    return pb.File(path=path, executable=executable).SerializeToString()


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
    if job.cpu_request_millis or job.disk_request_mib or job.max_processes:
        request.cpu_request_millis = job.cpu_request_millis
        request.disk_request_mib = job.disk_request_mib
        request.max_processes = job.max_processes
    if job.full_cpu_request_millis:
        request.full_cpu_request_millis = job.full_cpu_request_millis
    if job.whole_image or job.output_is_verdict:
        request.whole_image, request.output_is_verdict = job.whole_image, job.output_is_verdict
    if job.memory_request_mib or job.cpu_time_s:
        request.memory_request_mib, request.cpu_time_s = job.memory_request_mib, job.cpu_time_s
    if job.idle or job.allow_network:
        request.idle = job.idle
        request.allow_network.extend(job.allow_network)
    if job.snapshot_at_exit or job.snapshot_keep_s:
        request.snapshot_at_exit = job.snapshot_at_exit
        request.snapshot_keep_s = job.snapshot_keep_s
    if job.preload:
        if isinstance(job.preload, str):
            raise TypeError("preload must be a list of modules, and not one string")
        request.preload.extend(job.preload)
    if isolation := job.isolation or default_isolation():
        request.isolation = isolation
    if job.root or job.writable_root:
        request.root, request.writable_root = job.root, job.writable_root
    return request


def fingerprint(tag: bytes) -> bytes:
    """Return the fingerprint in a tag, or nothing if it has none."""
    return tag[:_FINGERPRINT_BYTES] if len(tag) >= _FINGERPRINT_BYTES else b""


def labelled_try(labels: Mapping[str, str]) -> tuple[bytes, int] | None:
    """Return the fingerprint of a sandbox's job and the number of its try, if it is a later one."""
    found = re.fullmatch(r"([0-9a-f]{32}) ([0-9]{1,4})", labels.get(TRY_LABEL, ""))
    return (bytes.fromhex(found[1]), int(found[2])) if found else None


def key_of_try(job_key: str, number: int) -> str:
    key = f"{job_key}{_RERUN_MARK}{number}"
    if len(key.encode()) <= _MAX_KEY_BYTES:
        return key
    return key_of_try(hashlib.sha256(job_key.encode()).hexdigest(), number)
