"""Fills `{member}` and `{column}` into a job's texts. A value is always text: it never becomes part of a command."""

import difflib
import functools
import itertools
import os
import re
import shlex
from collections.abc import Iterator, Mapping
from decimal import Decimal, InvalidOperation

from towline.client.table import Column, column_name
from towline.protocol.base import Refusal

Values = Mapping[str, str | None]  # None: the member's cell is empty

_HEADING = r"[A-Za-z_](?:[\w -]|[./](?=\w))*(?:\([^{}():!\n]+\)|\[[^{}\[\]:!\n]+\])?"  # perhaps with a unit
_WORDS = re.compile(r"[\w -]+")
_FORMAT = re.compile(r"\+?(0?[1-9]\d?)?(d|(\.\d\d?)?[eEfg])")
_ANY_FORMAT = re.compile(r"(.?[<>=^])?[-+]?#?\d*[,_]?(\.\d+)?[a-zA-Z%]?")  # all that Python takes
INTERPRETER = re.compile(
    r"((ba|da|z|m?k|t?c|fi|a)?sh|i?python|pypy|perl|ruby|node|julia|R|Rscript|lua|tclsh|php"
    r"|octave(-cli)?|matlab|gnuplot|idl|gdl|ncl|grads|gdb|expect)[\d.]*"
)
_CODE_FOLLOWS = re.compile(r"-\w*[ceES]\w*|--(command|commands|eval|eval-command|print|split-string)")
_CODE_ATTACHED = re.compile(r"-[ceS]|--(command|eval|split-string)=")
_RUNS_NEXT = {"matlab": "-r", "php": "-r", "node": "-p"}  # flags that mean something else to other programs
_TAKES_A_VALUE = re.compile(r"[-+]\w*[oO]|--(rcfile|init-file)")  # a shell's options, as in -o pipefail
_ALL_CODE = re.compile(r"eval|ssh|watch|parallel|[gmn]?awk|g?sed|sqlite3")  # their first word, at least, is code


@functools.lru_cache(maxsize=16)
def _placeholders(headings: tuple[str, ...]) -> re.Pattern[str]:
    """Finds the table's own headings with any spacing, and whatever else looks like a heading."""
    own = (" *".join(map(re.escape, each)) for each in headings)
    heading = "(?i:" + "|".join([*own, _HEADING]) + ")"
    escaped = rf"\{{(\{{(\w+|{heading})(?:[:!][^{{}}]*)?\}})\}}"
    return re.compile(rf"{escaped}|(?<!\$)\{{({heading})(?:([:!])([^{{}}]*))?\}}")


def _squeezed(heading: str) -> str:
    return "".join(heading.lower().split())


def fill(text: str, values: Values, *, shell: bool = False) -> str:
    """Replaces `{name}` and `{name:FORMAT}`, and `{{word}}` by `{word}` where that would not be kept as it is.

    Other braces are kept.
    """
    if "{" not in text:
        return text
    signed = {
        _squeezed(each.heading): each
        for each in values
        if isinstance(each, Column) and not _WORDS.fullmatch(each.heading)
    }

    def name_for(heading: str) -> str:
        """With punctuation it must be the table's own heading: `{x[0]}` and `{max(depth)}` are a program's syntax."""
        return column_name(heading) if _WORDS.fullmatch(heading) else signed.get(_squeezed(heading), "")

    def replace(found: re.Match[str]) -> str:
        escaped, within, heading, mark, form = found.groups()
        if escaped:
            return escaped if name_for(within) in values or _complaint(escaped, within, values) else found[0]
        if (name := name_for(heading)) not in values:
            if (not mark or _ANY_FORMAT.fullmatch(form)) and (complaint := _complaint(found[0], heading, values)):
                raise Refusal(complaint)
            return found[0]
        if (value := values[name]) is None:
            raise Refusal(f"the table has no value for {found[0]}")
        if mark:
            value = _format(found[0], value, form if mark == ":" else "")
        if shell and shlex.quote(value) != value:
            raise Refusal(
                f"the value {value!r} of {found[0]} would be taken for code there. "
                f'Use the variable instead, in a shell "$TOWLINE_PARAMETER_{name.upper()}"'
            )
        return value

    return _placeholders(tuple(signed)).sub(replace, text)


def columns_named_in(text: str) -> set[str]:
    headings = [found[3] for found in _placeholders(()).finditer(text) if found[3]]
    return set(map(column_name, headings + re.findall(r"TOWLINE_PARAMETER_(\w+)", text)))


def fill_command(argv: list[str], values: Values) -> list[str]:
    for word, following in itertools.pairwise(argv):
        if (opened := re.search(r"\{(\w+)$", word)) and column_name(f"{opened[1]} {following}") in values:
            raise Refusal(f"a space splits the word {word} {following}: write _ in place of the space")
    return [fill(word, values, shell=is_code) for word, is_code in zip(argv, which_are_code(argv), strict=True)]


def which_are_code(argv: list[str]) -> Iterator[bool]:
    """For each word, whether a shell or an interpreter will run it, whatever launchers stand before it."""
    all_is_code = has_interpreter = follows_interpreter = code_follows = False
    own_flags, flags = set[str | None](), set[str]()  # the latter are those that only options have followed
    for before, word in itertools.pairwise(["", *argv]):
        # After an unknown program, such as `flock FILE -c`, only what reads like a command line counts.
        is_announced = (" " in word or has_interpreter) and (code_follows or not own_flags.isdisjoint(flags))
        is_attached = (" " in word or follows_interpreter) and bool(_CODE_ATTACHED.match(word))
        yield all_is_code or is_announced or is_attached
        program = os.path.basename(word)
        all_is_code |= bool(_ALL_CODE.fullmatch(program))
        follows_interpreter = bool(INTERPRETER.fullmatch(program))
        has_interpreter |= follows_interpreter
        own_flags.add(_RUNS_NEXT.get(program))
        if not (word.startswith(("-", "+")) or _TAKES_A_VALUE.fullmatch(before)):
            flags, code_follows = set(), False
        flags.add(word)
        code_follows |= bool(_CODE_FOLLOWS.fullmatch(word))


def _format(placeholder: str, value: str, form: str) -> str:
    if padded := re.fullmatch(r"0([1-9])", form):
        return value.zfill(int(padded[1]))
    if not _FORMAT.fullmatch(form):
        raise Refusal(
            f"{placeholder} has a format that is not known. Write one such as :03, :3d, :.2f or :.3e. "
            f"If the braces are meant, write {{{placeholder}}}"
        )
    try:
        number = Decimal(re.sub("[dD]", "e", value))
        if not number.is_finite() or abs(number.adjusted()) > 300:
            raise InvalidOperation
    except InvalidOperation:
        raise Refusal(f"{placeholder} needs a number, and the value is {value!r}") from None
    if form.endswith("d") and number != int(number):
        raise Refusal(f"{placeholder} needs a whole number, and the value is {value!r}")
    return format(int(number) if form.endswith("d") else float(number), form)


def _complaint(placeholder: str, heading: str, values: Values) -> str | None:
    """Why an unknown placeholder is refused. None if the braces may well be the program's own syntax, as in awk."""
    name, is_word = column_name(heading), re.fullmatch(r"\w+", heading)
    if is_word:
        likely = difflib.get_close_matches(name, values, 1, cutoff=0.75)
    elif quantity := re.match(r"(.*) [(\[]", heading):  # the column may have another unit, or none
        likely = [each for each in values if f"{each}_".startswith(f"{column_name(quantity[1])}_")]
    else:
        several = [each for each in values if "_" in each and _WORDS.fullmatch(heading)]
        likely = difflib.get_close_matches(name, several, 1, cutoff=0.9)
    if likely:
        return f"there is no parameter {placeholder}. Did you mean {{{likely[0]}}}?"
    if not is_word:
        return None
    if name == "member":
        return f"{placeholder} needs an array: add --array, such as --array 1-10"
    if set(values) - {"member"}:
        return f"the table has no column {name!r}. If the braces are meant, write {{{placeholder}}}"
    return None
