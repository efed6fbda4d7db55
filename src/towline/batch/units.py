"""Durations, sizes and ranges as people write them."""

import math
import re

_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}
_NUMBER = r"(\d+(?:\.\d*)?|\.\d+)"
_PART = re.compile(rf"{_NUMBER}\s*(ms|min|s|m|h|d)\s*")


def parse_duration(text: str) -> float:
    """`2s`, `10m`, `1h30m`, or one of Slurm's forms with a colon or a dash, such as `1-06:00:00`."""
    text = text.strip().lower()
    if text == "0":
        return 0.0
    if slurm := re.fullmatch(r"(\d+)-(\d+)(?::(\d+))?(?::(\d+))?|()(?:(\d+):)?(\d+):(\d+)", text):
        fields = slurm.groups()[:4] if slurm[1] else slurm.groups()[4:]
        total_s = sum(float(field or 0) * unit for field, unit in zip(fields, (86400, 3600, 60, 1), strict=True))
    elif text and not _PART.sub("", text):
        total_s = sum(float(number) * _SECONDS[unit] for number, unit in _PART.findall(text))
    else:
        total_s = math.inf
    if not math.isfinite(total_s):
        raise ValueError(f"{text!r} is not a duration: write it with its unit, as 90s, 10m, 30h or 1-06:00:00")
    return total_s


def parse_size(text: str) -> int:
    """Units are powers of 1024, as in Slurm."""
    if not (size := re.fullmatch(r"(\d{1,15}(?:\.\d*)?)\s*([kmgt])(?:i?b)?", text.strip().lower())):
        raise ValueError(f"{text!r} is not a size: write it with its unit, as 512M or 2G")
    return int(float(size[1]) * 1024 ** ("kmgt".index(size[2]) + 1))
