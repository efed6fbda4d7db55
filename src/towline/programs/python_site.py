"""The `sitecustomize` of a Python that has travelled with a job. It must run under any version.

Path files and PYTHONPATH name the submitter's directories. Their copies take those places, and nothing of the site's.
"""

import os
import sys
from importlib.machinery import PathFinder

PATHS_FILE = "towline-paths"  # in sys.prefix: the length of sys.path, then each original and its copy, ended by zeros


def _redirect() -> None:
    with open(os.path.join(sys.prefix, PATHS_FILE), "rb") as file:
        count, *words = os.fsdecode(file.read()).split("\0")[:-1]
    copies = {words[index]: words[index + 1] for index in range(0, len(words), 2)}
    given = {os.path.abspath(entry) for entry in os.environ.get("PYTHONPATH", "").split(":") if entry}
    entries = [copies.get(entry, entry) for entry in sys.path if entry in given] + words[1 : 2 * int(count) : 2]
    sys.path[:] = dict.fromkeys(entries)
    for name, module in list(sys.modules.items()):
        if name.startswith("__editable__"):
            mapping = getattr(module, "MAPPING", {})
            mapping.update({package: copies.get(path, path) for package, path in mapping.items()})
    hidden = PathFinder.find_spec(__name__, [entry for entry in sys.path if entry != os.path.dirname(__file__)])
    if hidden and hidden.loader:
        hidden.loader.exec_module(sys.modules[__name__])


if __name__ == "sitecustomize" and os.path.exists(os.path.join(sys.prefix, PATHS_FILE)):
    _redirect()
