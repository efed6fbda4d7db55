"""Shortens a job's reason to the one line that a list has room for."""

import re

from towline.protocol.jobs import STDERR_ENDS

_LAST_LINES, _MOST_LINE_CHARS = 2, 120
_BACKTRACE = re.compile(r"#\d+ +0x|\s+at \S+:\d+$|Error termination\. Backtrace:|Backtrace for this error:")


def in_one_line(reason: str) -> str:
    """Where it quotes a rank's stderr, the last lines are kept, since those have the error."""
    first, *lines = reason.split("\n")
    if not first.endswith(STDERR_ENDS):
        return first
    quotes: list[tuple[str, list[str]]] = []
    for line in (first, *lines):
        if line.endswith(STDERR_ENDS):
            quotes.append((line.removesuffix(STDERR_ENDS), []))
        elif any(map(str.isalnum, line)) and not _BACKTRACE.match(line):
            quotes[-1][1].append(" ".join(line.split())[:_MOST_LINE_CHARS])
    parts, shown = [], list[str]()
    for who, said in quotes:
        shown = [line for line in said if line not in shown][-_LAST_LINES:]
        parts.append(f"{who}: {' / '.join(shown)}" if shown else who)
    return "; ".join(parts)
