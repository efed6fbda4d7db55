"""Code that each Python of a job runs once, through native/image/python_lister.c. It must suit any Python 3.

Python answers two kinds of question from its memory, where the proxy would not see them. This has it ask:

- It copies the environment as it starts. For a variable that stayed behind as a secret, it now calls `getenv`.
- Its import trusts one listing of each folder, which lacks the subfolders that stayed behind. Before it gives a module
  up, it now looks for a subfolder of that name, unless a module of the standard library is trying it as it loads.

Under Open MPI it also writes each line at once, as it would to the terminal that `mpirun` gives it.
"""

import os
import stat
from collections.abc import Iterable

from towline.pilot.contracts import STDOUT_MODE
from towline.pilot.run_directory import RunPath
from towline.protocol.software import RUN_PATH

WITHHELD = "withheld"  # a link, whose text has the secrets' names, each between two equals signs
_CODE_LINK, _PARTIAL = "python-code", "partial"
_MARK_CHARS = 240
_CODE = f"""
import os, posix, sys
class Variables(dict):
    def __missing__(self, name):
        if b"=" + name + b"=" in withheld:
            import ctypes
            ctypes.CDLL(None).getenv(name)
        raise KeyError(name)
def is_only_tried():
    frame = sys._getframe(2)
    while frame.f_back and frame.f_code.co_filename.startswith("<frozen importlib"):
        frame = frame.f_back
    top, library = frame.f_globals.get("__name__", "").partition(".")[0], getattr(sys, "stdlib_module_names", ())
    return frame.f_code.co_name == "<module>" and (top in library or top in ("copy", "pickle"))
class Subfolders:
    partial = dict()
    @classmethod
    def find_spec(cls, name, path=None, target=None):
        last = name.rpartition(".")[2]
        for entry in sys.path if path is None else path:
            finder = sys.path_importer_cache.get(entry) if isinstance(entry, str) else None
            if hasattr(finder, "_path_cache") and cls.is_partial(entry) and not is_only_tried():
                if not os.path.isdir(entry + "/" + last):
                    continue
                finder._path_cache.add(last)
                return sys.modules["_frozen_importlib_external"].PathFinder.find_spec(name, path, target)
    @classmethod
    def is_partial(cls, entry):
        if entry not in cls.partial:
            mark = os.fsencode(os.path.realpath(entry)).hex()[-{_MARK_CHARS}:]
            cls.partial[entry] = os.path.exists("{RUN_PATH}/{_PARTIAL}/" + mark)
        return cls.partial[entry]
if os.path.islink("{RUN_PATH}/{WITHHELD}") and type(getattr(os.environ, "_data", None)) is dict:
    withheld = os.readlink(b"{RUN_PATH}/{WITHHELD}")
    posix.environ = os.environ._data = os.environb._data = Variables(os.environ._data)
if os.path.isdir("{RUN_PATH}/{_PARTIAL}"):
    sys.meta_path.append(Subfolders)
if "TOWLINE_OPEN_MPI" in os.environ and os.environ.get("TOWLINE_ALONE") != "1" and hasattr(sys.stdout, "reconfigure"):
    if os.fstat(1).st_mode == {stat.S_IFIFO | STDOUT_MODE}:
        sys.stdout.reconfigure(line_buffering=True)
"""


def prepare_pythons(run_dir: RunPath, partial: Iterable[str]) -> None:
    """`partial` are the folders of which only modules or libraries went with the job."""
    for folder in partial:
        (run_dir / _PARTIAL).mkdir(exist_ok=True)
        (run_dir / _PARTIAL / os.fsencode(folder).hex()[-_MARK_CHARS:]).touch()
    (run_dir / _CODE_LINK).symlink_to(f"exec({_CODE!r}, dict())")
