"""The `sitecustomize` of each Python that a watched profile runs. It adds lookups in `os.environ` to the log.

Those never reach `getenv`. It runs in the submitter's own Python, so it uses nothing of Towline's, nor recent syntax.
"""

import contextlib
import os
import sys
from typing import Any


class _Listed(str):
    """A name that came from a listing of all variables, as in a copy. To look that up says nothing of it."""


def _watch(log: str) -> None:
    with open("/proc/self/cmdline", "rb") as file:
        command = [*file.read().split(b"\0"), b"", b""][:3]
    kind: Any = type(os.environ)
    value_of, names_in = kind.__getitem__, kind.__iter__

    def look_up(self: Any, name: Any) -> Any:
        if isinstance(name, str) and not isinstance(name, _Listed):
            with contextlib.suppress(OSError), open(log, "ab") as file:  # a daemon may outlive the folder
                file.write(b"\0".join([*command, b"", os.fsencode(name), b""]))
        return value_of(self, name)

    def names(self: Any) -> Any:
        return map(_Listed, names_in(self))

    os.environ.__class__ = type(kind.__name__, (kind,), {"__getitem__": look_up, "__iter__": names})


if __name__ == "sitecustomize":
    sys.path.remove(os.path.dirname(__file__))
    _watch(os.path.join(os.path.dirname(__file__), "log"))
    _ours = sys.modules.pop(__name__)
    try:
        __import__(__name__)  # the one that this hides
    except ImportError:
        sys.modules[__name__] = _ours
