"""A CSV table of parameters: a header of names, then one row for each member."""

import csv
import io
import re
from pathlib import Path

from towline.client.units import MAX_MEMBERS
from towline.host.text import read_text
from towline.protocol.base import Refusal

# What spreadsheets write, and a program would take for another number or none.
_MISREAD = {
    r"[-+]?[\d.]+(,\d+)+(\.\d+)?([eE][-+]?\d+)?": (
        "has a decimal comma or grouped digits. Write 1234.5, or 1, 2 for a list"
    ),
    r"#(DIV/0!|N/A|NAME\?|NULL!|NUM!|REF!|VALUE!)": "is a spreadsheet's error",
    r"(?=.*[^\x00-\x7f])[-+\u2212]?[\d\s.\uff0e]+": "is a number written with characters that are not ASCII",
}


def read_parameters(path: Path) -> dict[int, dict[str, str]]:
    """By member: the `member` column's number, or else the row's, counting from 1. Names are in lower case."""
    text = read_text(path)
    delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    names: list[str] = []
    members: dict[int, dict[str, str]] = {}
    try:
        for row in reader:
            cells = [cell.strip() for cell in row]
            while cells and not cells[-1]:
                cells.pop()
            if cells and not names:
                names = _header(cells)
            elif cells:
                values = _values(names, cells)
                member = values.pop("member", str(len(members) + 1))
                if not re.fullmatch(r"[0-9]{1,9}", member) or int(member) in members:
                    raise ValueError(f"the member {member!r} is not a whole number that no other row has")
                members[int(member)] = values
                if len(members) > MAX_MEMBERS:
                    raise ValueError(f"an array may have {MAX_MEMBERS:,} members at most")
    except (ValueError, csv.Error) as error:
        raise Refusal(f"{path}, line {reader.line_num}: {error}") from None
    if not members:
        raise Refusal(f"{path} has no rows below its header")
    return members


def _header(cells: list[str]) -> list[str]:
    names = [cell.lower() for cell in cells]
    for name in names:
        if not re.fullmatch(r"[a-z_][a-z0-9_]*", name):
            raise ValueError(
                f"{name!r} cannot name a column. The first row must be the header, with names of letters, digits and _"
            )
        if names.count(name) > 1:
            raise ValueError(f"two columns are called {name!r}")
    return names


def _values(names: list[str], cells: list[str]) -> dict[str, str]:
    if len(cells) > len(names):
        raise ValueError(f"{len(cells)} values, but the first row, which must be the header, names {len(names)}")
    if [cell.lower() for cell in cells] == names:
        raise ValueError("the header appears again")
    values = dict(zip(names, cells, strict=False))
    for name in names:
        if not values.get(name):
            raise ValueError(f"no value for {name!r}")
        for pattern, problem in _MISREAD.items():
            if re.fullmatch(pattern, values[name]):
                raise ValueError(f"{values[name]!r} {problem}")
    return values
