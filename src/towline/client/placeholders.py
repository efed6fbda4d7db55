"""Fills `{member}` and `{column}` into a job's texts.

Nothing shows which texts will be run as code, since a script may source any file and evaluate any argument. So a
command or a template takes only plain values, unless the placeholder says `:text` or `:quoted`.
"""

import difflib
import functools
import itertools
import re
import shlex
from collections.abc import Mapping
from decimal import Decimal, InvalidOperation

from towline.client.table import Column, column_name
from towline.protocol.base import Refusal
from towline.shell.shell_quoting import keeps_quoted

Values = Mapping[str, str | None]  # None: the member's cell is empty

_HEADING = r"[A-Za-z_](?:[\w -]|[./](?=\w))*(?:\([^{}():!\n]+\)|\[[^{}\[\]:!\n]+\])?"  # perhaps with a unit
_WORDS = re.compile(r"[\w -]+")
_FORMAT = re.compile(r"\+?(0?[1-9]\d?)?(d|(\.\d\d?)?[eEfg])")
_ANY_FORMAT = re.compile(r"text|quoted|(.?[<>=^])?[-+]?#?\d*[,_]?(\.\d+)?[a-zA-Z%]?")  # ours, and all of Python's
# No shell splits, expands or runs any of these. Digits and letters of all scripts are among them.
_PLAIN = re.compile(r"(?:[\w@%+=:,./-]|(?<=\w)~|[^\x00-\x9f\s])+")
# As spreadsheets write them, perhaps with a time.
_DATE = re.compile(r"(\d+[-/.]\d+[-/.]\d+|\d\d? [A-Z][a-z]{2} \d{4})( \d+:\d\d[\d:.+Z-]*)?")


@functools.lru_cache(maxsize=16)
def _placeholders(headings: tuple[str, ...]) -> re.Pattern[str]:
    """Finds the table's own headings with any spacing, and whatever else looks like a heading."""
    own = (" *".join(map(re.escape, each)) for each in headings)
    heading = "(?i:" + "|".join([*own, _HEADING]) + ")"
    escaped = rf"\{{(\{{(\w+|{heading})(?:[:!][^{{}}]*)?\}})\}}"
    return re.compile(rf"{escaped}|(?<!\$)\{{({heading})(?:([:!])([^{{}}]*))?\}}")


def _squeezed(heading: str) -> str:
    return "".join(heading.lower().split())


def fill(text: str, values: Values, *, may_be_code: bool = False, used: set[str] | None = None) -> str:
    """Replaces `{name}` and `{name:FORMAT}`, and `{{word}}` by `{word}` where that would not be kept as it is.

    Other braces are kept. A text that Towline itself reads, such as a path or a name, takes any value.
    The names that were filled in are added to `used`.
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
        if used is not None:
            used.add(str(name))
        gets_quotes = mark == ":" and form == "quoted" and shlex.quote(value) != value
        if gets_quotes and (_is_between_quotes(found) or not keeps_quoted(text, found.start(), value)):
            raise Refusal(
                f"{found[0]} brings its own quotes for the value {value!r}: remove those around it. For a longer string"
                f" or a here-document, first set a variable, as in x={found[0]}, and write $x there"
            )
        if mark == ":" and form in ("text", "quoted"):
            return shlex.quote(value) if form == "quoted" else value
        shown = _format(found[0], value, form if mark == ":" else "") if mark else value
        if may_be_code and not (_PLAIN.fullmatch(value) or (_DATE.fullmatch(value) and _stands_apart(found))):
            raise Refusal(
                f"the value {value!r} of {found[0]} has a space or a sign, so it could be split or taken for code."
                f" Write {{{heading}:quoted}} where a shell reads it, or {{{heading}:text}} to fill it in as it stands"
            )
        return shown

    return _placeholders(tuple(signed)).sub(replace, text)


def _stands_apart(found: re.Match[str]) -> bool:
    """Whether no reader splits it at a space: it is the whole word, an option's value, or has quotes around it."""
    if found.end() == len(found.string):
        return bool(re.fullmatch(r"(--?[\w-]+=)?", found.string[: found.start()]))
    return _is_between_quotes(found)


def _is_between_quotes(found: re.Match[str]) -> bool:
    start, end, text = *found.span(), found.string
    return text[start - 1 : start] + text[end : end + 1] in ("''", '""')


def columns_named_in(text: str) -> set[str]:
    headings = [found[3] for found in _placeholders(()).finditer(text) if found[3]]
    return set(map(column_name, headings + re.findall(r"TOWLINE_PARAMETER_(\w+)", text)))


def fill_command(argv: list[str], values: Values) -> list[str]:
    for word, following in itertools.pairwise(argv):
        if (opened := re.search(r"\{(\w+)$", word)) and column_name(f"{opened[1]} {following}") in values:
            raise Refusal(f"a space splits the word {word} {following}: write _ in place of the space")
    return [fill(word, values, may_be_code=True) for word in argv]


def _format(placeholder: str, value: str, form: str) -> str:
    if padded := re.fullmatch(r"0([1-9])", form):
        return value.zfill(int(padded[1]))
    if not _FORMAT.fullmatch(form):
        raise Refusal(
            f"{placeholder} has a format that is not known. Write one such as :03, :3d, :.2f, :.3e or :text. "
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
