"""Tells how a shell reads each place in a text, so that a quoted value is filled in only where its quotes count."""

import bisect
import functools
import re
from typing import Literal

from towline.shell.shells import HERE_DOCUMENT

# "passed on" is in double quotes that another shell is given as code. A "document" is a here-document that is expanded.
Place = Literal["code", "quotes", "passed on", "backticks", "document", "verbatim"]

_SIGN = re.compile(r"\\[\s\S]|\$\(|<<<?|[\"'`()#\n]")
_BEFORE_CODE = re.compile(r"(sh(\s+-[\w-]+)*\s+-\w*c|\beval)\s+$")
_BEFORE_APOSTROPHE = re.compile(r"([^\W\d_]|!.*\d)\Z")
_PLACES: dict[str, Place] = {"(": "code", '"': "quotes", "c": "passed on", "`": "backticks"}


def keeps_quoted(text: str, at: int, value: str) -> bool:
    """Whether the value, in single quotes at that offset, is read as it stands."""
    starts, places = _places(text)
    place = places[bisect.bisect_right(starts, at) - 1]
    signs = {"code": "", "passed on": "$`\"'\\", "backticks": "`\\", "document": "$`\\\n", "verbatim": "\n"}
    return place != "quotes" and not any(sign in value for sign in signs[place])


@functools.lru_cache(maxsize=32)
def _places(text: str) -> tuple[list[int], list[Place]]:
    """The offsets at which the reading changes, and what it is from each."""
    found: dict[int, Place] = {0: "code"}
    opened, documents, at = ["("], list[re.Match[str]](), 0
    lines = set(map(str.strip, text.split("\n")))

    def up_to(sign: str) -> int:
        return end if (end := text.find(sign, at)) >= 0 else len(text)

    while match := _SIGN.search(text, at):
        sign, start, at = match[0], match.start(), match.end()
        before = text[max(start - 40, 0) : start]
        if (sign, opened[-1]) in (('"', '"'), ('"', "c"), ("`", "`"), (")", "(")) and len(opened) > 1:
            opened.pop()
        elif sign in ("$(", "`"):
            opened.append(sign[-1])
        elif opened[-1] in '"c':
            continue
        elif sign in ('"', "("):
            opened.append("c" if sign == '"' and _BEFORE_CODE.search(before) else sign)
        elif sign == "'":
            end = up_to("'")
            # An apostrophe, as in the comment of a namelist, opens nothing.
            if not (_BEFORE_APOSTROPHE.search(before) and (end == len(text) or "\n" in text[at:end])):
                found[at], at = "quotes", end + 1
        elif sign == "#" and before[-1:] in " \t\n;&|(":
            found[at], at = "verbatim", up_to("\n")
        elif sign == "<<" and (document := HERE_DOCUMENT.match(text, start)) and document[1] in lines:
            documents.append(document)
        elif sign == "\n":
            for document in documents:
                found[at] = "verbatim" if re.search(r"['\"\\]", document[0]) else "document"
                last = re.compile(rf"(?m)^[ \t]*{document[1]}[ \t\r]*$").search(text, at)
                at = last.end() if last else len(text)
            documents.clear()
        found[at] = _PLACES[opened[-1]]
    return list(found), list(found.values())
