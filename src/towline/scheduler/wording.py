"""Quantities, as the scheduler's explanations give them."""


def duration(seconds: float) -> str:
    if seconds < 90:
        return f"{max(seconds, 1):.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 5400 else f"{seconds / 3600:.1f} h"


def rate(bytes_s: float) -> str:
    if bytes_s < 1e6:
        return f"{bytes_s / 1e3:.0f} kB/s"
    return f"{bytes_s / 1e9:.1f} GB/s" if bytes_s >= 1e9 else f"{bytes_s / 1e6:.0f} MB/s"
