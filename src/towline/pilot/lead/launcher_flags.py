"""Reads the command line of `srun`, `mpiexec` or `mpirun` as the step that it asks for. It touches nothing.

A flag that is not in the tables below is refused by name, since ignoring it could change the job's result.
"""

import itertools
import os
import re
import signal
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from towline.protocol.jobs import Mpi
from towline.protocol.steps import StepProgram, StepRequest

# The launchers take options from variables too. These are the ones in their manuals that can change a step's result.
# The rest choose a queue or a binding, or describe the job. A script may also have its own, such as SRUN_ARGS.
_SRUNS_VARIABLE = re.compile(
    r"(SLURM|SRUN)_(EXPORT_ENV|(TASK_)?(PRO|EPI)LOG|CONTAINER\w*|REMOTE_CWD|WORKING_DIR|UMASK|HOSTFILE|RESV_PORTS"
    r"|STD(IN|OUT|ERR)MODE|OPEN_MODE|LABELIO|EXIT_(ERROR|IMMEDIATE)|IMMEDIATE|KILL_BAD_EXIT|WAIT|SIGNAL|TIMELIMIT"
    r"|OVER(LAP|COMMIT)|NTASKS_PER_(CORE|GPU|SOCKET|TRES)|CPUS_PER_(GPU|TASK)|GPUS\w*|(STEP_)?GRES|TRES_PER_TASK)"
    r"|SRUN_(INPUT|OUTPUT|ERROR)"
)
_MPIEXECS_VARIABLE = re.compile(
    r"MPIEXEC_(TIMEOUT|PREFIX_\w+)|HYDRA_(ENV|CONFIG_FILE)|I_MPI_(JOB|MPIEXEC)_TIMEOUT|OMPI_MCA_mca_base_env_list"
    r"|(OMPI_MCA_orte|PRTE_MCA_prte)_((tag|timestamp|xml)_output|output_filename|abort_on_non_zero_status|fork_agent)"
)


class CannotHonour(Exception):
    """The text follows the launcher's name."""


class UnknownFlag(CannotHonour):
    pass


@dataclass(frozen=True)
class Allocation:
    slots: int
    mpi: Mpi


Setter = Callable[[StepRequest, str], None]


@dataclass(frozen=True)
class _Flag:
    apply: Setter
    takes_value: bool = True  # one that does not may still have a value after `=`, which is then passed on


def _set_ranks(request: StepRequest, text: str) -> None:
    if not re.fullmatch(r"0*[1-9]\d{0,8}", text, re.ASCII):
        raise CannotHonour(f"needs a number of ranks from 1 up, and was given {text!r}")
    request.programs[-1].ranks = int(text)


def _set_directory(request: StepRequest, text: str) -> None:
    program = request.programs[-1]
    program.directory = os.path.join(program.directory, os.fsencode(text))
    program.env = program.env | {b"PWD": os.path.normpath(program.directory)}


def _set_input(request: StepRequest, text: str) -> None:
    if text not in ("all", "none", "0"):
        raise CannotHonour(f"cannot take --input={text} yet. Redirect its standard input")
    request.input_for = "all" if text == "all" else "none" if text == "none" else "first"


def _file(field: str) -> _Flag:
    def apply(request: StepRequest, text: str) -> None:
        if not re.fullmatch(r"(?!(all|none|\d+)$)[^%\\]+", text):
            raise CannotHonour(f"cannot take --{field}={text} yet. Name one plain file, or redirect its output")
        setattr(request, field, os.fsencode(text))

    return _Flag(apply)


def _switch(**fields: object) -> _Flag:
    def apply(request: StepRequest, text: str) -> None:
        if text not in ("", "1"):
            raise CannotHonour(f"cannot take the value {text!r} for a switch")
        for name, value in fields.items():
            setattr(request, name, value)

    return _Flag(apply, takes_value=False)


def _table(flags: Mapping[str, _Flag]) -> dict[str, _Flag]:
    return {name: flag for names, flag in flags.items() for name in names.split()}


_HINT = _Flag(lambda request, text: None)  # it changes only speed
_SRUN = _table(
    {
        "-n --ntasks": _Flag(_set_ranks),
        "-D --chdir": _Flag(_set_directory),
        "-i --input": _Flag(_set_input),
        "-o --output": _file("output"),
        "-e --error": _file("error"),
        "-l --label": _switch(label="{rank:{digits}}: "),
        "-K --kill-on-bad-exit": _switch(ends_at_failure=True),
        "--overlap -O --overcommit": _switch(overlaps=True),
        "--exact --exclusive -u --unbuffered": _switch(),
        "--cpu-bind --cpu_bind --mem-bind --hint --mpi -J --job-name": _HINT,
    }
)
# These launchers take each name after one dash or two.
_MPIEXEC = _table(
    {
        "n np": _Flag(_set_ranks),
        "l prepend-rank": _switch(label="[{rank}] "),
        "oversubscribe allow-run-as-root": _switch(),
        "bind-to": _HINT,
    }
)


def read_request(
    argv: Sequence[str], env: Mapping[bytes, bytes], directory: bytes, allocation: Allocation
) -> StepRequest:
    """`env` and `directory` are the launcher's own."""
    name, words = os.path.basename(argv[0]), list(argv[1:])
    is_open_mpi = allocation.mpi.startswith("openmpi")
    blank = StepProgram(ranks=allocation.slots, argv=[], env=dict(env), directory=directory)
    if words in (["--version"], ["-version"], ["-V"]):
        echo = [b"echo", f"{name} (Towline's stand-in, for {'Open MPI' if is_open_mpi else 'MPICH'})".encode()]
        version = msgspec.structs.replace(blank, ranks=1, argv=echo)
        return StepRequest(launcher=name, programs=[version], overlaps=True, input_for="none")
    if name.startswith("srun"):
        return _read_srun(words, blank)
    _refuse_variables(_MPIEXECS_VARIABLE, env)
    request = StepRequest(launcher=name, programs=[], overlaps=True)
    if is_open_mpi:
        request.ends_at_failure, request.killed_by = True, [signal.SIGHUP, signal.SIGINT, signal.SIGTERM]
    else:
        request.waits_for_background = True
    parts = [list(part) for is_colon, part in itertools.groupby(words, ":".__eq__) if not is_colon]
    for part in parts or [[]]:
        request.programs.append(msgspec.structs.replace(blank, ranks=blank.ranks * (len(parts) == 1)))
        _read_program(request, part, lambda word: _MPIEXEC.get(word.lstrip("-")))
        if not request.programs[-1].ranks:
            raise CannotHonour("needs -n for each of several programs")
    return request


def _refuse_variables(options: re.Pattern[str], env: Mapping[bytes, bytes]) -> None:
    for name in filter(options.fullmatch, sorted(os.fsdecode(name) for name, value in env.items() if value)):
        raise CannotHonour(f"cannot take the variable {name} yet. Unset it")


def _read_srun(words: list[str], program: StepProgram) -> StepRequest:
    cores = program.env.get(b"SLURM_CPUS_PER_TASK")  # the ranks get it as it is, so srun may be told the same again
    asked = {name: value for name, value in program.env.items() if value != cores or b"CPUS_PER_TASK" not in name}
    _refuse_variables(_SRUNS_VARIABLE, asked)
    if ":" in words:
        raise CannotHonour("cannot start a heterogeneous step (`:`) yet. Write `mpiexec -n 2 a : -n 4 b`")
    request = StepRequest(launcher="srun", programs=[program], input_for="all")
    request.killed_by = [signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM]
    if count := program.env.get(b"SLURM_NTASKS") or program.env.get(b"SLURM_NPROCS"):
        _set_ranks(request, os.fsdecode(count))
    _read_program(request, words, _SRUN.get, joins_values=True)
    request.error = request.error or request.output
    return request


def _read_program(
    request: StepRequest, words: list[str], find: Callable[[str], _Flag | None], *, joins_values: bool = False
) -> None:
    """Fills in the request's last program. With `joins_values`, `-n4` means `-n 4`."""
    while words and words[0].startswith("-") and (word := words.pop(0)) != "--":
        name, equals, value = word.partition("=")
        if joins_values and not word.startswith("--"):
            name, equals, value = word[:2], word[2:], word[2:]
        if not (flag := find(name)):
            raise UnknownFlag(f"does not take the flag {name} yet")
        if flag.takes_value and not equals:
            if not words:
                raise CannotHonour(f"needs a value after {name}")
            value = words.pop(0)
        flag.apply(request, value)
    if not words:
        raise CannotHonour("was given no program")
    request.programs[-1].argv = list(map(os.fsencode, words))
