"""Reads a text file that a person wrote."""

from pathlib import Path

from towline.protocol.base import Refusal

MAX_TEXT_BYTES = 16 << 20


def read_text(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_TEXT_BYTES + 1)  # a pipe or a device has no size to ask for
    except OSError as error:
        raise Refusal(f"cannot read {path}: {error.strerror}") from None
    except UnicodeError:
        text = "\0"
    if len(text) > MAX_TEXT_BYTES:
        raise Refusal(f"{path} is larger than {MAX_TEXT_BYTES >> 20} MiB")
    if "\0" in text:
        raise Refusal(f"{path} is not UTF-8 text: save it with that encoding")
    return text
