"""What the submitter's profile does to variables, for a login script that a job submits far from that profile."""

import re

from towline.protocol.base import Record

Variables = dict[bytes, bytes]
Outcome = dict[bytes, bytes | None]  # values after the profile, which may hold the marks below. None: unset

# They stand for the value that the job gave a variable, and for what it put before and after the first value.
WHOLE, FRONT, BACK = b"\0w", b"\0f", b"\0b"
SEARCH_PATH = re.compile(r"(MAN|INFO|MODULE|PYTHON|C|CLASS|\w*(LIBRARY|CONFIG|PREFIX|INCLUDE)_)?PATH|XDG_\w+_DIRS")
STATE_OF_A_TOOL = re.compile(r"_*(CONDA|CE|MAMBA|SPACK|LMOD|MODULES?)_\w*|LOADEDMODULES|_LMFILES_|_ModuleTable\w+|PS1")


def is_set_by_tools(name: str) -> bool:
    """Such a variable is left to the trials, even if a program of the profile's reads it."""
    return bool(SEARCH_PATH.fullmatch(name) or STATE_OF_A_TOOL.fullmatch(name))


class Trials(Record, omit_defaults=True):
    """What follows from each way in which a job can change one variable. None: that could not be learnt."""

    extended: Outcome | None = None
    replaced: Outcome | None = None
    unset: Outcome | None = None
    exact: dict[bytes, Outcome] = {}  # for the values that the job's scripts spell out
    is_tested: bool = False  # in one of the profile's conditions. No search path counts as that
    is_left_to_tools: bool = False  # only a tool such as `module` changes it, and the profile decides nothing by it


class Profile(Record):
    start: Variables  # those of the first job
    after_start: Variables  # what the profile makes of them
    after_login: Variables  # and of `Submitter.login_env`
    trials: dict[bytes, Trials]  # for each variable that it sets or reads
    unloading_scripts: list[str] = []  # the names of the job's scripts that unload modules
    read_by_programs: list[bytes] = []  # that it runs. For these variables, only a value that was tried is known
    may_read_any: bool = False  # it runs a program whose reads cannot be seen, so that holds for every variable
