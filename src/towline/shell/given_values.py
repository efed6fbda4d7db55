"""Spells out what a script was given, where its patterns depend on that.

Members that share a folder tell their files apart by an argument, a variable or the job's id. A variable that is not
known stands for anything (`programs/script_patterns.py`), and so for the other members' files too.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence

from towline.shell.shell_text import COMMAND_START

_USE = re.compile(r"\$(\d|\w+)|\$\{(\w+)\}")
_WORD = re.compile(r"[^\s;&|()<>`]+")
_ASSIGNMENT = re.compile(r"\b(\w+)=(?:\$\(printf [^()\n]*\)|[^\s;&|()]*)")
_PLAIN = re.compile(r"[\w.+-]{1,64}")
_MAY_SET_ANYTHING = re.compile(rf"(?m){COMMAND_START}(?:\.|source|eval)[ \t]")
_MAY_CHANGE_ARGUMENTS = re.compile(r"\bshift\b|\bset(?: +-\w+)* +(?:--|[\"$`\w])|\bfunction +\w|\w *\(\)")
_OPTION_BY_NAME = re.compile(r"\bset +-\w*o +\w+")
_PADDED = re.compile(r"""\$\(printf (["']?)%0(\d)d\1 ("?)(0|[1-9]\d*)\3\)""")


def with_given_values(script: str, arguments: Sequence[str], env: Mapping[str, str]) -> str:
    """Only patterns change, and the assignments of their variables, so no secret is written out."""
    if _MAY_SET_ANYTHING.search(script):
        return script
    code = re.sub(r"(?m)^#.*", "", script)
    uses, mentions = Counter(_names_in(code)), Counter(re.findall(r"\w+", code))
    given = {name: env[name] for name in uses if name in env and mentions[name] == uses[name]}  # it only reads those
    if not _MAY_CHANGE_ARGUMENTS.search(_OPTION_BY_NAME.sub("", code)):
        given |= {str(number): argument for number, argument in enumerate(arguments, 1)}
    in_patterns = {name for word in _WORD.findall(code) if "*" in word for name in _names_in(word)}

    def value_of(use: re.Match[str]) -> str:
        value = given.get(use[1] or use[2], "")
        return value if _PLAIN.fullmatch(value) else use[0]

    def assigned(found: re.Match[str]) -> str:
        if found[1] not in in_patterns:
            return found[0]
        return _PADDED.sub(lambda call: call[4].zfill(int(call[2])), _USE.sub(value_of, found[0]))

    script = _ASSIGNMENT.sub(assigned, script)
    return _WORD.sub(lambda word: _USE.sub(value_of, word[0]) if "*" in word[0] else word[0], script)


def _names_in(text: str) -> list[str]:
    return [plain or braced for plain, braced in _USE.findall(text)]
