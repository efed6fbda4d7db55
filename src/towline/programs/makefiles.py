"""Finds the Makefiles among the inputs of a job that runs `make`, so that their commands can go with it."""

import contextlib
import os
import re
from collections.abc import Mapping
from pathlib import Path

from towline.programs.text_inputs import small_files
from towline.shell.shell_text import read_script, words_in

_MAKE = re.compile(r"(?<![\w.-])g?make(?![\w./-])")
_INCLUDE = re.compile(r"(?m)^ *[-s]?include +(.*)")
_ASSIGNMENT = re.compile(r"(?m)^(?:[^\t\n#=:]+: *)? *(?:(?:export|override) +)*\w+[ \t]*[:?+!]*=[ \t]*([^#\n]*)")
_RECIPE = re.compile(r"(?m)^(?:\t|[^\t\n#=:]+:[^\n#;=]*;)[\t @+-]*(.{1,2000})")
_REFERENCE = re.compile(r"(?<!\$)\$[({](\w+)[)}]")
_USUAL_NAME = re.compile(r"(GNUm|[Mm])akefile.*|.*\.mk")
_NAMED = re.compile(r"""\s(?:-f *|--(?:make)?file[= ])["']?([\w./+-]+)""")
_MOST_FILES, _MOST_WORDS, _MOST_CHARS = 50, 2000, 1 << 19


def makefiles_in(directory: Path) -> list[Path]:
    """Those with the usual names, the nearest to the top first."""
    return [Path(path) for path in small_files(directory) if _USUAL_NAME.fullmatch(os.path.basename(path))]


def read_makefiles(usual: list[Path], directory: Path, callers: str) -> dict[Path, str]:
    """With those that `callers` name, and those that any of them includes."""
    lines = (line for line in callers.split("\n") if _MAKE.search(line))
    waiting, texts = [*(directory / name for line in lines for name in _NAMED.findall(line)), *usual], dict[Path, str]()
    while waiting and len(texts) < _MOST_FILES:
        if (path := Path(os.path.normpath(waiting.pop(0)))) not in texts and os.path.isfile(path):
            with contextlib.suppress(OSError):
                if "\0" in (text := read_script(path)):
                    continue
                texts[path] = text
                waiting[:0] = [path.parent / name for names in _INCLUDE.findall(texts[path]) for name in names.split()]
    return texts


def as_shell(makefile: str) -> str:
    """Its recipes as shell code. The value of each variable is a line too, since a recipe may begin with it."""
    text = makefile.replace("\\\n", " ").replace("$(shell ", "$( ")
    lines = [*_ASSIGNMENT.findall(text), *_RECIPE.findall(text)]
    return _REFERENCE.sub(r"${\1}", "\n".join(lines)).replace("$$", "$")[:_MOST_CHARS]


def scripts_named_in(recipes: Mapping[Path, str]) -> dict[Path, str]:
    """The texts of those that lie beside their Makefile, or below it."""
    texts: dict[Path, str] = {}
    for makefile, code in recipes.items():
        words = sorted(word for word in words_in([code]) if word.startswith("./") or word.endswith((".sh", ".py")))
        for path in (makefile.parent / word for word in words[:_MOST_WORDS] if not word.startswith("/")):
            with contextlib.suppress(OSError):
                if len(texts) < _MOST_FILES and os.path.isfile(path) and "\0" not in (text := read_script(path)):
                    texts |= {path: text} if text.startswith("#!") or path.suffix in (".sh", ".py") else {}
    return texts
