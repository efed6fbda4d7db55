"""Reads a TOML file that a person wrote into a typed record. An error names the line, and the likely typo."""

import difflib
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from towline.host.text import read_text
from towline.protocol.base import Refusal

T = TypeVar("T")
_CURLY_QUOTES = "\u2018\u2019\u201c\u201d"
_TYPE_WORDS = {
    "str": "text in quotes",
    "int": "a whole number",
    "float": "a number",
    "bool": "true or false",
    "array": "a list in brackets",
    "object": "a table",
}


def read_toml(path: Path, shape: type[T]) -> T:
    text = read_text(path)
    try:
        return msgspec.convert(tomllib.loads(text), shape)
    except tomllib.TOMLDecodeError as error:
        raise Refusal(f"{path}: {_explain_syntax(str(error), text)}") from None
    except RecursionError:
        raise Refusal(f"{path} is nested too deeply") from None
    except msgspec.ValidationError as error:
        raise Refusal(f"{path}{_explain_shape(str(error), text, shape)}") from None
    except ValueError:  # Python's limit on the digits of an integer
        raise Refusal(f"{path} has a number that is far too long") from None


def _explain_syntax(error: str, text: str) -> str:
    if not (place := re.search(r"line (\d+)", error)):
        return error
    line = text.split("\n")[int(place[1]) - 1]
    if any(quote in line for quote in _CURLY_QUOTES):
        error += '. It has curly quotes: use plain ones (")'
    elif "\xa0" in line:
        error += ". It has a non-breaking space: type a plain one"
    elif re.search(r"=\s*[^\s\"'\[{]", line):
        error += ". Text needs quotes around it"
    return f"{error}\n    {line.strip()}"


def _explain_shape(error: str, text: str, shape: type) -> str:
    problem, _, where = error.partition(" - at ")
    keys = re.findall(r"\.(\w+)", where)
    if unknown := re.search(r"unknown field `(.*)`", problem):
        keys.append(unknown[1])
        problem = f"there is no setting `{unknown[1]}` here"
        known = set(_settings(msgspec.inspect.type_info(shape), keys[:-1]))
        if likely := difflib.get_close_matches(unknown[1].lower(), known, 1):
            problem += f". Did you mean `{likely[0]}`?"
    elif missing := re.search(r"missing required field (`.*`)", problem):
        problem = f"{missing[1]} is missing" + (f" from `{'.'.join(keys)}`" if keys else "")
    elif keys:
        problem = f"`{'.'.join(keys)}`: {_in_plain_words(problem)}"
    elif named := re.match(r"`(\w+)`", problem):
        keys = [named[1]]
    pattern = rf"(?m)^[^#\n]*(?<![\w-]){re.escape(keys[-1])}[\"']?\s*[=\].]" if keys else "$^"
    lines = [str(text.count("\n", 0, found.start()) + 1) for found in re.finditer(pattern, text)]
    return f", line {' or '.join(lines[:4])}: {problem}" if lines else f": {problem}"


def _in_plain_words(problem: str) -> str:
    if not (types := re.fullmatch(r"Expected `(.*)`, got `(\w+)`", problem)):
        return problem
    wanted = [_TYPE_WORDS.get(name, name) for name in types[1].split(" | ") if name != "null"]
    lacks_a_unit = wanted == [_TYPE_WORDS["str"]] and types[2] == "int"
    hint = ', such as "90m" for a time or "2G" for a size' if lacks_a_unit else ""
    return f"it must be {' or '.join(wanted)}{hint}, not {_TYPE_WORDS.get(types[2], types[2])}"


def _settings(info: msgspec.inspect.Type, keys: list[str]) -> Iterator[str]:
    """The names allowed in the table that `keys` lead to."""
    if isinstance(info, msgspec.inspect.StructType):
        for field in info.fields:
            if not keys:
                yield field.name
            elif field.name == keys[0]:
                yield from _settings(field.type, keys[1:])
    elif isinstance(info, msgspec.inspect.UnionType):
        for choice in info.types:
            yield from _settings(choice, keys)
    elif isinstance(info, msgspec.inspect.DictType):
        yield from _settings(info.value_type, keys)
    elif isinstance(info, msgspec.inspect.ListType):
        yield from _settings(info.item_type, keys)
