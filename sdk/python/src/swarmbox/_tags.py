"""What a job's tag says to a trainer that resumes: which job this is, and who started it.

A feed outlives its keys, so it may hold the result of another program under the same key. The tag
begins with a fingerprint of the whole request, which tells them apart.
"""

import hashlib

from ._proto import api_pb2 as pb

_FINGERPRINT_BYTES = 16
_RERUN_MARK = "~rerun"
_MAX_KEY_BYTES = 512  # the platform's limit


def stamp(request: pb.CreateRequest, life: bytes) -> None:
    """`life` is different each time that a run is opened."""
    digest = hashlib.sha256(request.SerializeToString(deterministic=True)).digest()
    request.tag = digest[:_FINGERPRINT_BYTES] + life


def fingerprint(tag: bytes) -> bytes:
    return tag[:_FINGERPRINT_BYTES]


def key_of_try(job_key: str, number: int) -> str:
    key = f"{job_key}{_RERUN_MARK}{number}"
    if len(key.encode()) <= _MAX_KEY_BYTES:
        return key
    return key_of_try(hashlib.sha256(job_key.encode()).hexdigest(), number)
