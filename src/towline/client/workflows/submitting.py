"""Reads a call of `sbatch` on the submitter's host as the jobs that it submits."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.batch import slurm
from towline.batch.directives import directives_in, read_directives, refuse_misspelt
from towline.batch.next_jobs import wrapped
from towline.batch.request import Request, take_options
from towline.client.batch_jobs import SbatchJob, literal
from towline.client.members import Member, expand
from towline.client.workflows.tools import Needs, needs_of, with_members_apart
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment

_MOST_SCRIPT_BYTES = 4 << 20  # as Slurm's max_script_size
_STDIN = "/dev/stdin"


@dataclass
class Submitted:
    members: list[Member]
    needs: Needs


def sbatch_options(words: Sequence[str], request: Request | None = None) -> tuple[Request, list[str]]:
    """What the options ask for, on top of `request`; and the script, if one is named, with its arguments."""
    request, operands = request or Request("slurm"), list(words)
    try:
        take_options(request, slurm.OPTIONS, operands)
    except ValueError as error:
        raise Refusal(f"it has {error}") from None
    return request, operands


@contextlib.contextmanager
def read_call(words: Sequence[str], own_options: Sequence[str], deployment: Deployment) -> Iterator[Submitted]:
    """The members can be sent until this ends, since a script that came as text lies in a temporary file."""
    given, operands = sbatch_options(words)
    options = [word for word in words[: len(words) - len(operands)] if word != "--"]
    if operands and "wrap" in given.switches:
        raise Refusal("Script arguments not permitted with --wrap option")
    name, *arguments = operands or ["wrap" if "wrap" in given.switches else "sbatch"]
    text = wrapped(given, operands, words) or _read(name if operands else _STDIN)
    _check(name, text)
    request, _ = sbatch_options(options, read_directives(name, list(directives_in(text)), "slurm", os.environ, given))
    with tempfile.TemporaryDirectory(prefix="towline-script-") as spool:
        if not (operands and name != _STDIN and (script := Path(_absolute(name))).is_file()):
            (script := Path(spool, os.path.basename(name))).write_bytes(os.fsencode(with_members_apart(text)))
        needs = needs_of(text, script, start := Path(_absolute(request.directory)))
        options += ["--chdir=.", *_files_from(request, start, needs.directory)]
        own = [*own_options, *(f"--bring={literal(path)}" for path in needs.bring)]
        own += [f"--writes={literal(path)}" for path in needs.writes]
        own += [f"--env={name}={literal(value)}" for name, value in needs.env.items()]
        job = SbatchJob(
            command=[literal(word) for word in (str(script), *needs.arguments, *arguments)],
            batch=True,
            input=literal(str(needs.directory)),
            sbatch_options=options,
            own_options=own,
        )
        members = expand(job, deployment)
        for spec in (member.spec for member in members):
            assert spec.queue
            spec.queue.variables["SLURM_SUBMIT_DIR"] = os.getcwd()
        yield Submitted(members, needs)


def _absolute(path: str) -> str:
    """With the links by which the caller's shell knows the current directory, where that means the same file."""
    logical = os.path.normpath(os.path.join(os.environ.get("PWD", ""), path))
    is_same = os.path.isabs(logical) and os.path.realpath(logical) == os.path.realpath(path)
    return logical if is_same else os.path.realpath(path)


def _read(name: str) -> str:
    try:
        with open(0, "rb", closefd=False) if name == _STDIN else open(name, "rb") as file:
            data = file.read(_MOST_SCRIPT_BYTES + 1)
    except OSError as error:
        raise Refusal(f"Unable to open file {name}: {error.strerror}") from None
    if len(data) > _MOST_SCRIPT_BYTES:
        raise Refusal(f"{name} has more than {_MOST_SCRIPT_BYTES >> 20} MiB, which is too much for a batch script")
    return os.fsdecode(data)


def _check(name: str, text: str) -> None:
    if not text.strip():
        raise Refusal("Batch script is empty!")
    refuse_misspelt(name, text)
    if " -m towline.pilot " in text:
        raise Refusal(
            "this is Towline's stand-in for sbatch, and a pilot must go to the centre's own. Give the site's provider"
            " the whole path of that one, or a PATH without the stand-ins"
        )


def _files_from(request: Request, start: Path, directory: Path) -> Iterator[str]:
    """Options that keep the script's files in their places, if it starts in `directory` and not in `start`."""
    for option in ("output", "error", "input") if start != directory else ():
        if name := getattr(request, option):
            path = start / name
            yield f"--{option}={path.relative_to(directory) if path.is_relative_to(directory) else path}"
