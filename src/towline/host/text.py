"""Reads a text file that a person wrote."""

from pathlib import Path

from towline.protocol.base import Refusal

MAX_TEXT_BYTES = 16 << 20


def read_text(path: Path) -> str:
    try:
        if path.stat().st_size > MAX_TEXT_BYTES:
            raise Refusal(f"{path} is larger than {MAX_TEXT_BYTES >> 20} MiB")
        text = path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise Refusal(f"cannot read {path}: {error.strerror}") from None
    except UnicodeError:
        text = "\0"
    if "\0" in text:
        raise Refusal(f"{path} is not UTF-8 text: save it with that encoding")
    return text
