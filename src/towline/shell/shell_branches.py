"""Finds the parts of shell code that may not run. The code has no quoted text and no comments."""

import re

_MARK = re.compile(
    r"(?:^|(?<=[;&|(){}]))[ \t]*(?:(?:then|do) +)?(?P<word>if|case|switch|else|elif|fi|esac|endif|endsw)(?![^\s;&|()])"
    r"|(?P<arm>;;)|(?P<chain>&&|\|\|)|(?<!\S)(?P<brace>[{}])(?![^\s;&|)])|(?<=\))(?P<body>\{)(?!\S)"
    r"|(?P<end>;|(?<![&|])\n)|(?P<file>\0)",
    re.MULTILINE,
)
_OPENERS, _CLOSERS = ("if", "case", "switch"), ("fi", "esac", "endif", "endsw")


def branches_of(code: str, *, with_functions: bool) -> list[range]:
    """Each arm of an `if` or a `case`, and each command after `&&` or `||`. Inner ones come before outer ones."""
    found, opened = list[range](), list[tuple[str, int]]()

    def close(at: int) -> None:
        kind, start = opened.pop()
        found.extend([range(start, at)] * (with_functions or kind != "{"))

    for mark in _MARK.finditer(code + "\0"):
        text = mark["word"] or mark[0]
        if text in (*_OPENERS, "{"):
            opened.append((text, mark.end()))
        elif mark["chain"]:
            opened += [("chain", mark.end())] * (not opened or opened[-1][0] != "chain")
        else:
            while opened and (mark["file"] or opened[-1][0] == "chain"):
                close(mark.start())
            if opened and (text in _CLOSERS or (text == "}" and opened[-1][0] == "{")):
                close(mark.start())
            elif opened and (mark["arm"] or text in ("else", "elif")):
                close(mark.start())
                opened.append(("if", mark.end()))
    return found
