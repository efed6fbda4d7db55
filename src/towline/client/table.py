"""A CSV table of parameters: a header of names, then one row for each member."""

import contextlib
import csv
import io
import itertools
import re
import unicodedata
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

from towline.batch.arrays import MAX_MEMBERS
from towline.host.text import read_text
from towline.protocol.base import Refusal

_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eEdD][-+]?\d+)?")
_ERROR = re.compile(r"#(\S+[!?]|N[ABDV]|[^\W\d]/[^\W\d]|#+)|(Err|Fehler):\d{3}")
_GROUPED = "has a decimal comma or grouped digits. Write 1234.5, or 1, 2 for a list"
# Values that spreadsheets write, and that a program would read as a different number or fail to read.
_MISREAD = {
    r"[-+]?([\d.]*(,\d+)+|\d{1,3}([\s'\u2019]\d{3})+(,\d+)?)(\.\d+)?([eEdD][-+]?\d+)?": _GROUPED,
    _ERROR.pattern: "is a spreadsheet's error",
}
_DOTTED = re.compile(r"[-+]?[1-9]\d{0,2}(\.\d{3}){2,}")
_ADDRESS = re.compile(r"((25[0-5]|(2[0-4]|1\d|[1-9]|)\d)(\.|$)){4}")
_POWER = re.compile(
    r"(\s*[x*\xb7\xd7\u22c5]\s*10)?([\xb2\xb3\xb9\u2070-\u207b]+|\^[-+]?\d+)|\s*[\xb7\xd7\u22c5]\s*10-\d+"
)
_COLOUR = re.compile(r"#[0-9a-fA-F]{6}")
# Words that stand for a value among numbers, and are never a unit or the label of a total.
_SETTING = re.compile(r"(?i)auto|default|none|null|off|on|control|ctrl|random|true|false|yes|no|\.(true|false)\.")
_MISSING = re.compile(r"NA|<NA>|N/A|n/a|NULL|\\N|[\u2013\u2014]")
_ROW_LABELS = ("", "unnamed_0")  # how pandas and R head the column of row labels that they add
_LINES_SAMPLED = 20


class _Row(NamedTuple):
    line: int
    cells: list[str]  # without the empty cells at the end of the row
    width: int  # the number of cells, including those empty ones
    gap: tuple[int, int] | None  # the width and the line of the widest row with no values just above it


class Column(str):
    """A column's name, which remembers its heading in the table."""

    heading: str

    def __new__(cls, heading: str) -> "Column":
        column = super().__new__(cls, column_name(heading))
        column.heading = heading
        return column


class _Mistake(Exception):
    def __init__(self, line: int, problem: str) -> None:
        super().__init__(f"line {line}: {problem}")


def column_name(heading: str) -> str:
    """`Time step` is `time_step`."""
    return "_".join(re.findall(r"\w+", heading.lower()))


def read_parameters(
    path: Path, used: Collection[str] = (), used_in_files: Callable[[], Collection[str]] = set
) -> dict[int, dict[str, str | None]]:
    """By member: the `member` column's number, or else the row's, counting from 1. An empty cell gives None.

    `used` are the columns that the job is known to name. Those that its files name are asked for only in doubt.
    """
    try:
        rows = _without_title(_rows(read_text(path)), lambda: {"member", *used, *used_in_files()})
        if len(rows) < 2:
            raise Refusal(f"{path} has no rows below its header")
        if column_name(rows[0].cells[0]) not in used:
            _refuse_spaces_as_delimiters(rows)
        return _members(_header(rows[0]), rows[1:])
    except _Mistake as mistake:
        raise Refusal(f"{path}, {mistake}") from None


def _rows(text: str) -> list[_Row]:
    """Parses the text, and returns the rows that are not blank."""
    if stated := re.match(r'(?i)"?sep=(.)"?$', text.partition("\n")[0]):  # Excel's way to name the delimiter
        delimiter, text = stated[1], text[stated.end() :]
    else:
        delimiter = _delimiter(text)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    rows, lines = [], text.split("\n")
    gap: tuple[int, int] | None = None
    try:
        for row in reader:
            if lines[reader.line_num - 1].strip() == '""':  # how a table of one column is saved with a cell empty
                raise _Mistake(reader.line_num, "this row is one empty cell. Give it a value, or delete it")
            cells = [cell.strip() for cell in row]
            while cells and not cells[-1]:
                cells.pop()
            if cells:
                rows.append(_Row(reader.line_num, cells, len(row), gap))
            gap = None if cells else max(gap or (0, 0), (len(row), reader.line_num))
            if len(rows) > 2 * MAX_MEMBERS:  # leaves room for comments
                raise _Mistake(reader.line_num, f"an array may have {MAX_MEMBERS:,} members at most")
    except csv.Error as error:
        raise _Mistake(reader.line_num, str(error)) from None
    return rows


def _delimiter(text: str) -> str:
    """The delimiter that is most frequent in the header, which is the first line that has one and is not a title."""
    lines = [line for line in text.split("\n", _LINES_SAMPLED)[:_LINES_SAMPLED] if line.strip() and line[0] != "#"]
    for line, below in itertools.pairwise(lines):
        delimiter = max(",;\t", key=line.count)
        if delimiter in line and delimiter in below:
            return delimiter
        if re.fullmatch(r"\s*\w+\s*", line):
            break  # a header of one word means one column, whose values may contain any delimiter
    return ","


def _without_title(rows: list[_Row], used: Callable[[], set[str]]) -> list[_Row]:
    """Drops title rows above the header: comments, and single cells in a table of several columns."""
    width = next((row.width for row in reversed(rows) if not _has_hash(row)), 0)
    first = next((at for at, row in enumerate(rows) if not (_has_hash(row) or len(row.cells) == 1 < width)), len(rows))
    # NumPy and gnuplot begin the header itself with #. If several rows could be it, the job's own words decide.
    fitting = [at for at, row in enumerate(rows[:first]) if len(row.cells) <= width <= row.width and _has_hash(row)]
    headers = [at for at in (*fitting, first) if at < len(rows) and _names_in(rows[at])]
    if len(headers) > 1:
        named, line = used(), rows[headers[0]].line
        if len(headers := [at for at in headers if _names_in(rows[at]) & named]) != 1:
            raise _Mistake(line, "this may be a comment or the header. Delete the line, or if it is the header its #")
    start = headers[0] if headers else first
    is_header = start < len(rows) - 1 and not any(_NUMBER.fullmatch(cell) for cell in rows[start].cells)
    return rows[start:] if is_header else rows


def _has_hash(row: _Row) -> bool:
    return row.cells[0].startswith("#") and not _COLOUR.fullmatch(row.cells[0]) and not _starts_with_error(row)


def _starts_with_error(row: _Row) -> bool:
    """By itself, a line of hashes or a word such as #done! is a comment."""
    first, *others = row.cells
    return bool(_ERROR.fullmatch(first)) and (first.isupper() or any(cell.strip("#") for cell in others))


def _names_in(row: _Row) -> set[str]:
    """Empty if it cannot be a header."""
    with contextlib.suppress(_Mistake):
        return set(_header(row)) - {""}
    return set()


def _refuse_spaces_as_delimiters(rows: list[_Row]) -> None:
    """Headings and values may have spaces too, so nothing shows where such a table's columns end."""
    if all(len(row.cells) == 1 and re.search(r"[^,;\s]\s+\S", row.cells[0]) for row in rows):
        raise _Mistake(
            rows[0].line,
            "spaces seem to separate the columns. Use commas, semicolons or tabs, or if it is one column, head it"
            f" {column_name(rows[0].cells[0])}",
        )


def _header(row: _Row) -> list[str]:
    names: list[str] = list(map(Column, row.cells))
    if names[0] in _ROW_LABELS:
        names[0] = ""
    for cell, name in list(zip(row.cells, names, strict=True))[not names[0] :]:
        if not re.fullmatch(r"[a-z_][a-z0-9_]*", name):
            raise _Mistake(
                row.line,
                f"{cell!r} cannot name a column. This row must be the header, with names that begin with a letter and"
                " hold no letters but A to Z",
            )
        if names.count(name) > 1:
            raise _Mistake(row.line, f"two columns are called {name!r}")
    return names


def _members(names: list[str], rows: list[_Row]) -> dict[int, dict[str, str | None]]:
    members: dict[int, dict[str, str | None]] = {}
    last = rows[-1]
    if names[0] == "member":
        rows = [row for row in rows if not row.cells[0].startswith("#") or _starts_with_error(row)]
    for row in rows:
        values = _values(names, row)
        member = (values.pop("member") or "") if "member" in names else str(len(members) + 1)
        if not re.fullmatch(r"[0-9]{1,9}", member) or int(member) in members:
            raise _Mistake(row.line, f"the member {member!r} is not a whole number that no other row has")
        members[int(member)] = values
        if len(members) > MAX_MEMBERS:
            raise _Mistake(row.line, f"an array may have {MAX_MEMBERS:,} members at most")
    if not members:
        raise _Mistake(last.line, "every row is a comment")
    _refuse_dots_between_groups(names, rows)
    _empty_missing_numbers(list(members.values()))
    if names[0] != "member":
        _refuse_comments(rows)
    if "member" not in names:
        _refuse_stray_text(rows)
        _refuse_text_around_numbers(names, rows)
        _refuse_cleared_rows(names, rows)
    return members


def _values(names: list[str], row: _Row) -> dict[str, str | None]:
    if not len(row.cells) <= len(names) <= row.width:
        raise _Mistake(row.line, f"{len(row.cells)} values, but the header names {len(names)}")
    if [column_name(cell) for cell in row.cells][not names[0] :] == names[not names[0] :]:
        raise _Mistake(row.line, "the header appears again")
    values = {name: cell or None for name, cell in itertools.zip_longest(names, row.cells) if name}
    for value in filter(None, values.values()):
        for pattern, problem in _MISREAD.items():
            if re.fullmatch(pattern, value):
                raise _Mistake(row.line, f"{value!r} {problem}")
        if not value.isascii() and _is_numbers(_without_typography(value)):
            raise _Mistake(row.line, f"{value!r} is a number written with characters that are not ASCII")
    return values


def _without_typography(cell: str) -> str:
    """Takes out what a paper or a word processor puts into a number. The result need not have the same value."""
    plain = "".join({"Pd": "-", "Cf": ""}.get(unicodedata.category(each), each) for each in cell.replace("\u2212", "-"))
    return unicodedata.normalize("NFKC", _POWER.sub("", plain)).replace("\u2044", "")


def _refuse_dots_between_groups(names: list[str], rows: list[_Row]) -> None:
    """Only among numbers, since a version or an address may look the same."""
    for index in (index for index, name in enumerate(names) if name):
        lines = {cell: row.line for row in reversed(rows) for cell in row.cells[index : index + 1] if cell}
        others = [
            cell for cell in lines if not (_is_numbers(cell) or _MISSING.fullmatch(cell) or _SETTING.fullmatch(cell))
        ]
        if all(map(_DOTTED.fullmatch, others)) and not all(map(_ADDRESS.fullmatch, others)):
            first = min(others, key=lines.__getitem__)
            raise _Mistake(lines[first], f"{first!r} {_GROUPED}")


def _refuse_cleared_rows(names: list[str], rows: list[_Row]) -> None:
    """Each later member would get the next one's row. A blank line is a row only in a table of one column."""
    has_blank_rows = len(names) == 1 and not all(row.gap for row in rows)  # unless it is spaced out throughout
    for width, line in (row.gap for row in rows if row.gap):
        if width > 1 or has_blank_rows:
            raise _Mistake(line, "this row is empty. Fill or delete it, or give the table a first column `member`")


def _empty_missing_numbers(rows: list[dict[str, str | None]]) -> None:
    """Among numbers, R's NA is an empty cell. Among words it may be North America."""
    for name in rows[0]:
        others = [cell for row in rows if (cell := row[name]) and not _MISSING.fullmatch(cell)]
        if others and all(map(_is_numbers, others)):
            for row in rows:
                row[name] = None if _MISSING.fullmatch(row[name] or "") else row[name]


def _refuse_comments(rows: list[_Row]) -> None:
    """A column of colours, such as #ff8000, is no comment."""
    firsts = [row.cells[0] for row in rows]
    are_colours = all(map(_COLOUR.fullmatch, firsts)) and not all(_NUMBER.fullmatch(cell[1:]) for cell in firsts)
    for row in rows:
        if row.cells[0].startswith("#") and not are_colours:
            raise _Mistake(row.line, "this looks like a comment. Delete it, or give the table a first column `member`")


def _refuse_text_around_numbers(names: list[str], rows: list[_Row]) -> None:
    """Refuses text at the top or the bottom of a column of numbers. A row of units may have a 1, and a total a sum."""
    for index, name in enumerate(names):
        filled = [(row.line, row.cells[index]) for row in rows if name and index < len(row.cells) and row.cells[index]]
        kinds = "".join("n" if _is_numbers(cell) else "t" for _, cell in filled)
        if not re.fullmatch(r"t{0,2}n+t{0,2}", kinds) or kinds.count("t") > kinds.count("n"):
            continue
        above, below = filled[: kinds.index("n")], filled[kinds.rindex("n") + 1 :]
        labels = [(line, cell) for line, cell in below if not cell[-1].isdigit()]
        for line, cell in above + labels:
            if not _SETTING.fullmatch(cell):
                raise _Mistake(
                    line,
                    f"{cell!r} stands in a column of numbers, like a unit or a total. Delete the row, or if it is a"
                    " member, give the table a first column `member`",
                )


def _is_numbers(cell: str) -> bool:
    """One, or a list."""
    return all(_NUMBER.fullmatch(part) or part in ("inf", "-inf", "nan") for part in re.split(r"[\s,;]+", cell.lower()))


def _refuse_stray_text(rows: list[_Row]) -> None:
    """Refuses a row of units or a note below the table, which would otherwise run as a member."""
    has_number = [any(_NUMBER.fullmatch(cell) for cell in row.cells) for row in rows]
    if len(rows) > 2 and all(has_number[1:-1]) and sum(has_number) > 1:
        for index in (0, -1):
            if not has_number[index] and (index == 0 or len(rows[-1].cells) < len(rows[1].cells)):
                raise _Mistake(
                    rows[index].line,
                    "this row alone has no number, like a row of units or a note. Delete it, or if it is a member,"
                    " give the table a first column `member`",
                )
