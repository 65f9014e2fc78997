"""Keeps the results that the feed gave before their jobs were submitted, as it does on a resume."""

import os
import tempfile
import weakref
from functools import cached_property
from typing import IO, NamedTuple

from ._proto import api_pb2 as pb
from ._types import Result, from_result

MAX_SHELF_BYTES = 4 << 30


class Shelved(NamedTuple):
    """A result that stays on disk until the trainer takes it."""

    file: IO[bytes]
    offset: int
    length: int
    key: str

    def load(self) -> Result:
        encoded = os.pread(self.file.fileno(), self.length, self.offset)
        return from_result(pb.Result.FromString(encoded), self.key)


class Shelf:
    def __init__(self) -> None:
        self._places: dict[bytes, tuple[int, int]] = {}  # by fingerprint
        self._size_bytes = 0

    @property
    def full(self) -> bool:
        return self._size_bytes >= MAX_SHELF_BYTES

    def __len__(self) -> int:
        return len(self._places)

    def put(self, fingerprint: bytes, result: pb.Result) -> None:
        if fingerprint not in self._places:  # a job's first result wins
            length = self._file.write(result.SerializeToString())
            self._file.flush()
            self._places[fingerprint] = self._size_bytes, length
            self._size_bytes += length

    def take(self, fingerprint: bytes, key: str) -> Shelved | None:
        place = self._places.pop(fingerprint, None)
        return Shelved(self._file, *place, key) if place else None

    @cached_property
    def _file(self) -> IO[bytes]:
        file = tempfile.TemporaryFile(prefix="swarmbox-")  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file
