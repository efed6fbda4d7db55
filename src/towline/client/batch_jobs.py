"""Fills a Job in from its batch script's directives. What the user has given overrides them."""

import os
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from towline.batch.directives import (
    OPTIONS,
    directives_in,
    queue_of,
    read_directives,
    refuse_misspelt,
    refuse_other_queues,
)
from towline.batch.own_options import OPTION_FOR, likeness_of, override, own_lines, settled_by
from towline.batch.plan import programs_for, queue_job
from towline.batch.request import Request, take_options
from towline.batch.variables import names_in_folders
from towline.batch.whole_nodes import WholeNodes, whole_nodes_of
from towline.client.job import Job
from towline.client.own_options import Settings, given_elsewhere, options_by_line, options_of, settings_in
from towline.client.placeholders import Values
from towline.programs.batch_script import find_script
from towline.programs.profile.login import after_login, of_a_new_login
from towline.protocol.base import Refusal
from towline.protocol.jobs import Program
from towline.protocol.own_options import FirstScript, Likeness
from towline.protocol.queue_job import QueueJob
from towline.shell.shell_text import read_script
from towline.shell.shells import interpreter_of, is_login


class SbatchJob(Job, kw_only=True):
    """A script that was given to the stand-in for `sbatch`. It is Slurm's even if it has no directives."""

    sbatch_options: list[str] = []  # which override the directives
    own_options: list[str] = []  # those of `towline submit`, which #TOWLINE lines override


@dataclass
class BatchScript:
    name: str
    text: str  # empty for a binary
    request: Request | None  # None: it has no queue's directives
    likeness: Likeness
    lines: dict[str, Settings]  # by the text of each #TOWLINE line
    given: Settings  # as in `FirstScript`
    members: Sequence[int] = ()
    whole_nodes: WholeNodes = field(default_factory=lambda: whole_nodes_of(None))

    def as_first(self, job: Job, values: Values, stdin: str | None) -> FirstScript | None:
        """None if it has no options to pass on."""
        if not (self.lines or self.given):
            return None
        return FirstScript(
            likeness=self.likeness,
            nodes=self.request.part.nodes if self.request else None,
            lines=options_by_line(job, self.lines, values, stdin),
            given=options_of(self.given, values),
        )

    def interpreter_of(self, text: str) -> list[str]:
        """PBS gives a script that names none to the user's shell."""
        if self.request and self.request.queue == "pbs":
            return interpreter_of(text, self.request.shell or os.environ.get("SHELL") or "/bin/sh")
        return interpreter_of(text)

    def environ(self) -> dict[str, str]:
        """The variables that it would start with on this machine."""
        env = of_a_new_login(self.request.shell) if self.request and not self.request.exports_all else dict(os.environ)
        interpreter = self.interpreter_of(self.text)
        return after_login(interpreter[0], env) if is_login(interpreter) else env

    def text_for(self, name: str, directory: Path) -> str:
        """That of one member's script."""
        text = read_script(path) if (path := find_script(name, directory)) else ""
        if text != self.text and list(directives_in(text)) != list(directives_in(self.text)):
            raise Refusal(f"{path} has directives of its own, and an array's members share theirs. Submit it by itself")
        return text

    def sized(self, script: Program) -> list[Program]:
        return programs_for(self.request, script, self.text, self.whole_nodes) if self.request else [script]

    def queue_job(self, directory: Path, writable: Collection[str], modules_home: str) -> QueueJob | None:
        if not self.request:
            return None
        queue = queue_job(self.request, self.members, str(directory), self.text, self.whole_nodes)
        queue.modules_home, writable = modules_home, list(map(os.path.realpath, writable))
        queue.names_in_folders = names_in_folders(self.request, self.members)
        queue.command = os.path.normpath(directory / self.name)
        queue.own_directives = [each.text for each in directives_in(self.text) if each.mark == "TOWLINE"]
        for path in (os.path.join(queue.directory, each) for each in (queue.output, queue.error) if each):
            readings = (Path(os.path.normpath(path)), Path(os.path.realpath(path)))
            if not any(each.is_relative_to(top) for each in readings for top in (str(directory), "/dev", *writable)):
                raise Refusal(
                    f"{self.name} has its output written to {readings[0]}, outside the job's directory. Submit it with"
                    f" --writes {readings[0].parent}, or with an --input that holds that file"
                )
        return queue


def _call_of(job: Job) -> Request:
    call = Request("slurm")
    take_options(call, OPTIONS["slurm"], [*job.sbatch_options] if isinstance(job, SbatchJob) else [])
    return call


def with_own_directives(job: Job) -> Job:
    """A checked copy in which `batch` is decided, and the script's #TOWLINE lines have been read."""
    job = job.checked()
    path = job.script_path
    own = own_lines(directives_in(read_script(path))) if path else []
    call = _call_of(job)
    job.batch = job.is_batch
    if job.batch and job.programs:
        [only], job.programs = job.programs, []
        job.command, job.ranks = only.argv, only.ranks
        job.cores_per_rank = only.cores_per_rank or job.cores_per_rank
        job.memory_per_rank = only.memory_per_rank or job.memory_per_rank
    fields, blank = msgspec.structs.asdict(job), Job(command="true", batch=True)
    lines = [(each, each.words(job.commands[0].argv[0])) for each in own]
    for directive, words in [(None, job.own_options), *lines] if isinstance(job, SbatchJob) else [*lines]:
        try:
            for name, value in settings_in(words):
                if directive and OPTION_FOR.get(name) in settled_by(call):
                    continue
                if name == "env":
                    fields[name] = {**fields[name], **value, **job.env}
                elif name not in job.given and getattr(job, name) == getattr(blank, name):
                    fields[name] = [*fields[name], value] if isinstance(fields[name], list) else value
            type(job)(**fields)
        except ValueError as error:
            if not directive:
                raise Refusal(f"the stand-ins take the options of a #TOWLINE line, and {error}") from None
            raise directive.refusal(job.commands[0].argv[0], f"{directive.text}, but {error}") from None
    return type(job)(**fields)


def read_batch_script(job: Job) -> tuple[Job, BatchScript | None]:
    """The job has the name, array, time and variables that its script asks for. The script gives the sizes."""
    if not (job := with_own_directives(job)).batch:
        return job, None
    name, path = job.commands[0].argv[0], job.script_path
    if path and "{" not in name and not os.path.lexists(os.path.join(job.input, name)) and path == Path(name):
        job.command = [name := os.path.abspath(path), *job.commands[0].argv[1:]]
    directives = list(directives_in(text := read_script(path) if path else ""))
    refuse_misspelt(name, text)
    lines: dict[str, Settings] = {each.text: dict(settings_in(each.words(name))) for each in own_lines(directives)}
    given = given_elsewhere(job, lines)
    if not (queue := "slurm" if isinstance(job, SbatchJob) else queue_of(directives)):
        refuse_other_queues(name, directives)
        return job, BatchScript(name, text, None, likeness_of(name, text, directives, Request("slurm")), lines, given)
    if queue == "slurm" and not text.startswith("#!"):
        raise Refusal(f"{name} does not start with a line such as #!/bin/sh")
    request = read_directives(name, directives, queue, os.environ, _call_of(job))
    likeness = likeness_of(name, text, directives, request)
    if isinstance(job, SbatchJob):
        take_options(request, OPTIONS[queue], [*job.sbatch_options])
    sizes = {"ranks": job.ranks, "cores_per_rank": job.cores_per_rank, "memory_per_rank": job.memory_per_rank}
    override(request, options_of(sizes, {}))
    exported = {each: os.environ.get(each) if value is None else value for each, value in request.exports.items()}
    job.env = {each: literal(value) for each, value in exported.items() if value is not None} | job.env
    job.name = job.name or literal(request.name)
    job.time = job.time or (f"{request.time_s:f}s" if request.time_s else None)
    request.in_turn &= not (job.array or job.templates or "{" in str(job.input))  # such members are copies
    job.array = job.array or request.array or None
    request.array = job.array or ""
    for stream in ("output", "error") if queue == "pbs" else ():  # qsub takes a directory too
        if (file := getattr(request, stream)) and os.path.isdir(os.path.join(job.input, file)):
            setattr(request, stream, os.path.join(file, ""))
    return job, BatchScript(name, text, request, likeness, lines, given)


def literal(text: str) -> str:
    """So that nothing in it is taken for a placeholder."""
    return re.sub(r"\{member(:[^{}]*)?\}", r"{\g<0>}", text)


def slots_of(job: Job) -> int:
    job, script = read_batch_script(job)
    programs = [
        Program(ranks=each.ranks, argv=[], executable="", cores_per_rank=each.cores_per_rank) for each in job.commands
    ]
    programs = script.sized(programs[0]) if script else programs
    return sum(each.ranks * (each.cores_per_rank or job.cores_per_rank or 1) for each in programs)
