"""Lets `towline run` and `towline submit` stand where a workflow tool writes `mpiexec` or `srun`.

A line with flags of those launchers becomes a batch job of one step, so the flags mean just what they do in a script.
If they only give the number of ranks, or hints, it stays a plain job. Towline's own options come first.
"""

import contextlib
import itertools
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import click

from towline.batch.launchers import mpiexec, srun
from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, NeedsFile, UnknownFlag, read_request
from towline.batch.launchers.mpiexec_flags import flags_of
from towline.batch.launchers.options import HINT, MOST_FILE_BYTES, Options
from towline.client.job import Job
from towline.protocol.steps import StepRequest

_RANKS = ("-n", "-np")


class TakesLauncherFlags(click.Command):
    def make_context(
        self, info_name: str | None, args: list[str], parent: click.Context | None = None, **extra: object
    ) -> click.Context:
        options = [each for each in self.params if isinstance(each, click.Option)]
        values = {
            name: int(not each.is_flag)
            for each in options
            for name in (*each.opts, *each.secondary_opts)
            if name not in _RANKS
        }
        own = args if extra.get("resilient_parsing") else in_own_terms(args, values)
        return super().make_context(info_name, own, parent, **extra)


def in_own_terms(args: list[str], values: Mapping[str, int]) -> list[str]:
    """`values` has Towline's options, with how many values each takes. A line that no launcher knows is left alone."""
    errors = []
    for launcher in ("srun", "mpiexec") if _has_sruns_meaning(args, values) else ("mpiexec", "srun"):
        try:
            with contextlib.suppress(UnknownFlag):
                return _translated(launcher, args, values)
        except CannotHonour as error:
            errors.append(f"In the place of {launcher}, Towline {error}")
    if errors:
        raise click.UsageError(errors[0])
    return args


def is_launchers_line(command: Sequence[str]) -> bool:
    """Its colons are then that launcher's."""
    return list(command[:2]) in (["env", "mpiexec"], ["env", "srun"])


def _has_sruns_meaning(args: list[str], values: Mapping[str, int]) -> bool:
    """Both launchers have `-c` and `-N`, but only those of `srun` are in common use."""
    with contextlib.suppress(CannotHonour):
        _, flags, command = _split("mpiexec", args, values)
        for at in (at for at, word in enumerate(command) if word == ":"):
            flags += _split("mpiexec", command[at + 1 :], {})[1]
        return any(re.fullmatch(r"-c\d*" if "-np" in flags else r"-[cN]\d*", word) for word in flags)
    return False


def _split(launcher: str, args: list[str], values: Mapping[str, int]) -> tuple[list[str], list[str], list[str]]:
    """Into Towline's options, that launcher's flags, and the command."""
    own, flags, rest = list[str](), list[str](), list(args)
    while rest and rest[0].startswith("-") and rest[0] != "--":
        if is_own := (name := rest[0].partition("=")[0]) in values:
            count = 1 + values[name] * (name == rest[0])
        else:
            count = _words_of_flag(launcher, rest)
        (own if is_own else flags).extend(rest[:count])
        del rest[:count]
    return own, flags, rest[rest[:1] == ["--"] :]


def _translated(launcher: str, args: list[str], values: Mapping[str, int]) -> list[str]:
    own, flags, command = _split(launcher, args, values)
    flags = ["-n" if (launcher, word) == ("srun", "-np") else word for word in flags]
    has_others = any(each.startswith("-") and each.rstrip("0123456789=") not in (*_RANKS, "-") for each in flags)
    if not (has_others or _has_flags_after_a_colon(command)):
        return args
    directory = Path(dict(itertools.pairwise(each for word in own for each in word.split("=", 1))).get("--input", "."))
    if command and _is_a_whole_job(command[0], own, directory):
        raise click.UsageError(
            f"{command[0]} describes a whole job, so it takes no flags of {launcher}: {' '.join(flags)}. Write them as"
            " its directives, or use Towline's own options. If each rank is to run that script, give --no-batch"
        )
    request = _read([launcher, *flags, *command], directory)
    given = srun.take_flags(list(flags)) if launcher == "srun" else _mpiexecs_options(list(flags))
    if given.keys() <= {"ranks", HINT} and ":" not in command:
        return [*own, "-n", str(request.ranks), "--", *command]
    cores = {layout.cores or 1 for layout in request.layouts}
    size = ["-n", str(request.ranks), *(["--cores-per-rank", str(max(cores))] * (cores != {1}))]
    name = os.path.basename(os.fsdecode(request.programs[0].argv[0]))
    return ["--name", name, *size, *own, "--batch", "--", "env", launcher, *flags, *command]


def _is_a_whole_job(program: str, own: Sequence[str], directory: Path) -> bool:
    """A launcher would run it once for each rank, and read none of its directives."""
    if "--batch" in own or program.lower().endswith(".toml"):
        return True
    with contextlib.suppress(ValueError):  # which is reported when the job is built
        return "--no-batch" not in own and Job(command=[program], ranks=1, input=str(directory)).is_batch
    return False


def _mpiexecs_options(words: list[str]) -> Options:
    """Leaves the command in `words`."""
    return mpiexec.take_part(words, flags_of("mpiexec", "mpich")).options


def _words_of_flag(launcher: str, words: Sequence[str]) -> int:
    if words[0] in _RANKS:
        return 2
    left = [words[0], *itertools.takewhile(lambda word: not word.startswith("-"), words[1:3])]
    count = len(left)
    (srun.take_flags if launcher == "srun" else _mpiexecs_options)(left)
    return count - len(left)


def _has_flags_after_a_colon(command: Sequence[str]) -> bool:
    """Other than the number of ranks, which tells such a colon from that of `cut -d : -f 1`."""
    with contextlib.suppress(CannotHonour):
        parts = (_mpiexecs_options(list(command[at + 1 :])) for at, word in enumerate(command) if word == ":")
        return any(len(options) > 1 and options.text("ranks").isdecimal() for options in parts)
    return False


def _read(argv: list[str], directory: Path) -> StepRequest:
    files: dict[str, bytes] = {}
    while True:
        try:
            first, second = (read_request(argv, {}, b"/", Allocation(slots, "mpich", files=files)) for slots in (1, 2))
        except NeedsFile as need:
            try:
                with (directory / need.path).open("rb") as file:
                    files[need.path] = file.read(MOST_FILE_BYTES)
            except OSError as error:
                raise CannotHonour(f"cannot read {need.path}: {error.strerror}") from None
        else:
            if first.ranks != second.ranks:  # it would take all slots, and nothing else says how many those are
                raise CannotHonour("needs the number of ranks, as in -n 4")
            return first
