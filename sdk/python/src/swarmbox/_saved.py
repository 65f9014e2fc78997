"""Reads text as people's editors and shells save it."""

import codecs
import os
from pathlib import Path

# A shell's $(cat token) keeps the byte order mark, and drops the zero bytes of UTF-16.
_MARKS = codecs.BOM_UTF8, codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE


def read_text(path: str | os.PathLike[str]) -> bytes:
    """Drop a byte order mark, and turn UTF-16 that has one into UTF-8. Other bytes are kept."""
    data = Path(path).read_bytes()
    if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        data = data.decode("utf-16", errors="replace").encode()
    if b"\0" in data:
        raise ValueError(
            f"{path} has a zero byte, as in UTF-32, or UTF-16 with no byte order mark: "
            "save it as UTF-8"
        )
    return data.removeprefix(codecs.BOM_UTF8)


def read_certificates(path: str | os.PathLike[str]) -> bytes:
    text = read_text(path)
    if b"-----BEGIN CERTIFICATE-----" not in text:
        raise ValueError(f"{path} holds no certificate in PEM: give the cluster's ca.pem")
    return text


def read_token(given: str | None = None) -> str:
    """Return the given token, or else SWARMBOX_TOKEN, without what its file had around it."""
    token = (given or os.environ.get("SWARMBOX_TOKEN", "")).encode(errors="surrogateescape")
    for mark in _MARKS:
        token = token.removeprefix(mark)
    text = token.strip().decode(errors="replace")
    if not (text.isascii() and text.isprintable()):
        raise ValueError(
            "the token has a character that no token has, such as a byte order mark that was read "
            "as text: save its file as UTF-8, with the token alone on one line"
        )
    return text
