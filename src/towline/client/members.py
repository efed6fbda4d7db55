"""Expands a Job into its members, and checks each one's program. Nothing is sent yet."""

import difflib
import os
import re
import shlex
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from towline.client.job import Job
from towline.client.table import read_parameters
from towline.client.units import parse_duration, parse_members, parse_size
from towline.programs.bundle import Bundle
from towline.programs.instructions import compiled_for
from towline.programs.machine import Machine
from towline.programs.resolve import Resolver
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.jobs import JobSpec, SuccessCheck

_PLACEHOLDER = re.compile(r"(?<!\$)\{([A-Za-z_]\w*)(?::0([1-9])d?)?\}|\{(\{\w+\})\}")
_NOT_STORED = "0" * 64


@dataclass
class Member:
    spec: JobSpec  # its `inputs` and `bundle` are set once these two are stored:
    directory: Path
    bundle: dict[str, Path | bytes]


def fill(text: str, values: Mapping[str, str], *, shell: bool = False) -> str:
    """Replaces `{name}`, or `{name:03}` with leading zeros, and `{{word}}` by `{word}`. Other braces are kept."""

    def replace(found: re.Match[str]) -> str:
        if found[3]:
            return found[3]
        name = found[1].lower()
        if name not in values:
            if likely := difflib.get_close_matches(name, values, 1, cutoff=0.75):
                raise Refusal(f"there is no parameter {found[0]}. Did you mean {{{likely[0]}}}?")
            if name == "member":
                raise Refusal(f"{found[0]} needs an array: add --array, such as --array 1-10")
            if set(values) - {"member"}:
                raise Refusal(f"the table has no column {found[1]!r}. If the braces are meant, write {{{found[0]}}}")
            return found[0]
        value = values[name].zfill(int(found[2] or 0))
        if shell and shlex.quote(value) != value:
            raise Refusal(
                f"a shell would take the value {value!r} of {found[0]} for more than text. "
                f'Write "$TOWLINE_PARAMETER_{name.upper()}" there instead'
            )
        return value

    return _PLACEHOLDER.sub(replace, text)


def expand(job: Job, deployment: Deployment | None = None) -> list[Member]:
    """Without a deployment, the job is taken to run on this machine."""
    machine = Machine()
    whole = job.software == "mine" if job.software else bool(deployment and not deployment.is_one_machine)
    members = []
    for number, parameters in _rows(job).items():
        try:
            members.append(_member(job, number, parameters, machine, Bundle(whole=whole)))
        except Refusal as refusal:
            raise Refusal(f"member {number}: {refusal}") if members else refusal from None
    return members


def _rows(job: Job) -> Mapping[int, dict[str, str]] | Mapping[None, dict[str, str]]:
    numbers = parse_members(job.array) if job.array else None
    if not job.parameters:
        return {number: {} for number in numbers} if numbers else {None: {}}
    table = read_parameters(Path(job.parameters))
    if absent := [number for number in numbers or () if number not in table]:
        raise Refusal(f"{job.parameters} has no row for member {absent[0]}")
    return {number: table[number] for number in numbers or table}


def _member(
    job: Job,
    number: int | None,
    parameters: dict[str, str],
    machine: Machine,
    bundle: Bundle,
) -> Member:
    values = parameters if number is None else {**parameters, "member": str(number)}

    def optional(text: str | None, *, shell: bool = False) -> str | None:
        return fill(text, values, shell=shell) if text else None

    directory = Path(fill(job.input, values))
    if not directory.is_dir():
        raise Refusal(f"the input directory {directory} does not exist")
    directory = directory.resolve()
    env = {name: fill(str(value), values) for name, value in job.env.items()}
    env.update({f"TOWLINE_PARAMETER_{name.upper()}": value for name, value in parameters.items()})
    resolver = Resolver(directory, env, machine, bundle)
    programs = [resolver.resolve(each.ranks, _fill_argv(each.argv, values)) for each in job.commands]
    before, after = optional(job.before, shell=True), optional(job.after, shell=True)
    resolver.add_command_line([before or "", after or ""])
    if stdin := optional(job.stdin):
        source = Path(os.path.normpath(directory / stdin))
        stdin = str(source.relative_to(directory)) if source.is_relative_to(directory) else None
        if not source.is_file() and not (stdin and before):
            raise Refusal(f"the file {source}, for standard input, does not exist")
        if not stdin:
            bundle.add("stdin", source)
    resolver.finish()
    machine.shell.refuse_secrets(resolver.code, env)
    env = machine.shell.tuning | env
    files = bundle.finish(machine.shell, env)
    success = optional(job.success_text)
    spec = JobSpec(
        programs=programs,
        inputs=_NOT_STORED,
        bundle=_NOT_STORED,
        input_path=str(directory),
        name=fill(job.name, values) or os.path.basename(programs[0].argv[0]),
        member=number,
        env=env,
        time_s=parse_duration(job.time) if job.time else None,
        checkpoint=job.checkpoint,
        checkpoint_every_s=parse_duration(job.checkpoint_every) if job.checkpoint_every else None,
        restart_marker=optional(job.restart_marker),
        markers_per_rank=job.markers_per_rank,
        marker_ranks=job.marker_ranks,
        restart_files=optional(job.restart_files),
        compiled_for=compiled_for(resolver.own_builds()),
        any_vendor=job.vendors == "any" if job.vendors else not (before or after) and resolver.suits_any_vendor(),
        max_slowdown=job.max_slowdown,
        max_uncopied_s=parse_duration(job.max_uncopied) if job.max_uncopied else None,
        cores_per_rank=job.cores_per_rank,
        memory_per_rank_bytes=parse_size(job.memory_per_rank) if job.memory_per_rank else None,
        sites=job.sites,
        priority=job.priority,
        retries=job.retries,
        stdin=stdin,
        before=before,
        after=after,
        success=SuccessCheck(text=success, file=optional(job.success_file)) if success else None,
    )
    return Member(spec, directory, files)


def _fill_argv(argv: list[str], values: Mapping[str, str]) -> list[str]:
    """The word after a shell's -c is code, not text."""
    is_shell = re.fullmatch(r"(ba|da|z|k|t?c)?sh", os.path.basename(argv[0]))
    code = {index + 1 for index, word in enumerate(argv) if is_shell and re.fullmatch(r"-\w*c", word)}
    return [fill(word, values, shell=index in code) for index, word in enumerate(argv)]
