"""Reads a job's call of `sbatch` or `qsub` as the job that it submits.

That job has the caller's software, and those of Towline's settings that say where and how it runs.
"""

import os
import re
import shlex
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from towline.batch.arrays import parse_array
from towline.batch.directives import OPTIONS, directives_in, read_directives, refuse_misspelt
from towline.batch.earlier_chains import options_in
from towline.batch.login_profile import after_profile
from towline.batch.own_options import (
    combined,
    likeness_of,
    options_for,
    override,
    own_lines,
    runs_same_programs,
    settled_by,
    success_check,
)
from towline.batch.plan import programs_for, queue_job
from towline.batch.request import Request, take_options
from towline.batch.script_uses import meaning_of_shared_id, names_run_by, shared_id_in
from towline.batch.variables import names_in_folders
from towline.batch.whole_nodes import WholeNodes
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import Since
from towline.protocol.queue_calls import CALLER, SubmitCall
from towline.protocol.queue_job import Queue
from towline.protocol.settings import Submitter
from towline.protocol.software import RUN_PATH, SCRIPT_FILE, SPARE_SCRIPT
from towline.shell.shells import command_for, interpreter_of, is_login, shell_among

_OF_THE_ARRAY = re.compile(r"SLURM_ARRAY_\w+|PBS_ARRAY\w+|TOWLINE_MEMBER")  # a member passes these on like its own
OWN_SCRIPT = "TOWLINE_OWN_SCRIPT"  # holds the text of the caller's script, if `Caller.needs_own_script`
NEVER_STARTS = "a job that another submits starts only when that one has ended"


@dataclass(frozen=True)
class Caller:
    spec: JobSpec
    id: str  # as its script knows it
    directory: str
    env: Mapping[str, str]
    changed: Mapping[str, str | None]  # since the job's start. None: unset
    submitter: Submitter
    umask: int
    soft_limits: dict[int, int]
    level: int
    whole_nodes: WholeNodes

    @property
    def needs_own_script(self) -> bool:
        """Whether it has its array's id, and the earlier release that submitted it did not record what that means."""
        own = self.spec.queue
        return bool(own and self.id == own.array_id and not own.shared_id and self.level >= Since.FIRST_MEMBERS_ID)


def operands_of(queue: Queue, words: Sequence[str]) -> tuple[Request, list[str]]:
    """What the options alone ask for; and the script, if one is named, with its arguments."""
    request, rest = Request(queue), list(words)
    _take(request, rest)
    if "wait" in request.switches:
        raise Refusal(f"it would wait for ever, since {NEVER_STARTS}. Run that work with srun or mpiexec")
    return request, rest


def _take(request: Request, words: list[str]) -> None:
    try:
        take_options(request, OPTIONS[request.queue], words)
    except ValueError as error:
        raise Refusal(f"it has {error}") from None


def next_job(queue: Queue, words: Sequence[str], text: str, caller: Caller, alias: str) -> SubmitCall:
    """`text` is the script's. Raises Refusal."""
    options, operands = operands_of(queue, words)
    name, *arguments = operands or ["wrap" if "wrap" in options.switches else "sbatch" if queue == "slurm" else "STDIN"]
    directives, own = list(directives_in(text)), caller.spec.queue
    if own and name in (f"{RUN_PATH}/{SCRIPT_FILE}", f"{RUN_PATH}/{SPARE_SCRIPT}"):  # as in `sbatch $0`
        name = own.command
    request = read_directives(name, directives, queue, caller.env, options)
    likeness, first = likeness_of(name, text, directives, request), caller.spec.first_script
    if options.exports:  # the call's list takes the place of the directives'
        request.exports = {}
    _take(request, list(words))
    lines = [each.text for each in own_lines(directives)]
    known = list(first.lines) if first else own.own_directives if own else []
    if new := [line for line in lines if line not in known]:
        raise Refusal(f"{name} has #TOWLINE {new[0]}, and a job can pass on only its own. Put it in the first script")
    if first:
        ours = options_for(first, likeness, lines, options)
    else:
        ours = combined([options_in(name, own_lines(directives), caller.spec)], without=settled_by(options))
    override(request, ours)
    if not (interpreter := interpreter_of(text, (request.shell or caller.env.get("SHELL") or "sh") * (queue == "pbs"))):
        raise Refusal(f"{name} does not start with a line such as #!/bin/sh")
    refuse_misspelt(name, text)
    try:
        members, at_once = parse_array(request.array) if request.array else ([], None)
    except ValueError as error:
        raise Refusal(str(error)) from None
    whole = _whole_nodes_after(caller)
    new_queue = queue_job(request, members, caller.directory, text, whole)
    if new_queue.node_size == "whole" and own and own.node_size == "told":
        new_queue.node_size = "told"
    new_queue.alias, new_queue.array_id, new_queue.script = alias, alias * bool(members), os.fsencode(text)
    new_queue.command = os.path.join(caller.directory, name)
    new_queue.is_like_first = bool(first and runs_same_programs(likeness, first.likeness))
    new_queue.names_in_folders = names_in_folders(request, members)
    new_queue.callers_umask, new_queue.callers_limits = caller.umask, caller.soft_limits
    if own:
        new_queue.modules_home, new_queue.own_directives = own.modules_home, own.own_directives
        new_queue.writes = own.writes
    if members:
        helpers = (caller.submitter.id_lines.get(each, "") for each in sorted(names_run_by(text)))
        new_queue.shared_id = shared_id_in([text, *filter(None, helpers)])
    follows = {CALLER if _means_caller(job, caller) else job: how for job, how in request.follows.items()}
    new_queue.follows = {CALLER: "any", **follows}
    new_queue.from_login = not request.exports_all or bool(own and own.from_login)
    lasting, passed = _variables(request, caller)
    if is_login(interpreter):
        profile = caller.submitter.profiles.get(shell_among(interpreter))
        login = caller.submitter.login_env if new_queue.from_login else None
        if profile or passed or login is None:
            given = lasting.keys() - caller.submitter.tuning  # as in the first job, `--env` has the last word
            passed |= {k: v for k, v in after_profile(profile, login, passed, text).items() if k not in given}
    env = {name: value for name, value in {**lasting, **passed}.items() if value is not None}
    new_queue.exported, new_queue.unset = sorted(passed.keys() & env.keys()), sorted(passed.keys() - env.keys())
    argv = [*command_for(interpreter, f"{RUN_PATH}/{SCRIPT_FILE}", new_queue.modules_home), *arguments]
    script = Program(ranks=1, argv=argv, executable=argv[0], source="site")
    programs = programs_for(request, script, text, whole)
    spec = replace(
        caller.spec,
        programs=programs,
        batch=True,
        queue=new_queue,
        name=request.name or os.path.basename(name),
        members_at_once=at_once,
        env=env,
        time_s=request.time_s,
        cores_per_rank=1,
        cells=caller.spec.cells and replace(caller.spec.cells, most_ranks=[]),
        stdin=ours.stdin,
        made=caller.spec.made and replace(caller.spec.made, stdin=[]),
        before=ours.before,
        after=ours.after,
        success=success_check(ours),
        needs=[],
        needs_at_least=None,
        input_from=[],
        former_content_ids=[],
        **dict.fromkeys(("content_id", "needs_id"), ""),
        **dict.fromkeys(("member", "memory_per_rank_bytes", "submitted_inputs")),
    )
    return SubmitCall(spec=spec, members=members, is_singleton=request.is_singleton)


def _means_caller(word: str, caller: Caller) -> bool:
    """Whether a dependency names the caller alone. If an earlier release started it, a shared id means its array."""
    own = caller.spec.queue
    if not (own and word == caller.id == own.array_id):
        return word == caller.id
    meaning = meaning_of_shared_id(caller.env[OWN_SCRIPT]) if OWN_SCRIPT in caller.env else own.shared_id
    if meaning == "unclear":
        raise Refusal(
            f"{word} is the id both of this member and of its array, and the script does not show which it means. Write"
            " ${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID for the member, or"
            " ${SLURM_ARRAY_JOB_ID}_[$SLURM_ARRAY_TASK_MIN-$SLURM_ARRAY_TASK_MAX] for the array"
        )
    return meaning == "member"


def _whole_nodes_after(caller: Caller) -> WholeNodes:
    """They are as large as the user has made the caller's, and never smaller than those that the caller asked for."""
    own, spec = caller.spec.queue, caller.spec
    cores = max(spec.programs[0].slots_by_node, default=0) * spec.size_at(0).cores
    if own and own.node_size == "told":
        return caller.whole_nodes._replace(cores=cores or spec.ranks * spec.size_at(0).cores)
    were_whole = own and own.node_size == "whole" and len(spec.programs) == 1 and not caller.whole_nodes.are_shares
    if were_whole and 0 < cores <= caller.whole_nodes.cores - spec.size_at(0).cores:  # an edit has made them larger
        return caller.whole_nodes._replace(cores=cores)
    return caller.whole_nodes._replace(cores=max(cores, caller.whole_nodes.cores))


def _variables(request: Request, caller: Caller) -> tuple[dict[str, str], dict[str, str | None]]:
    """The variables that the new job keeps from Towline's settings, and those that the call passes on or unsets."""
    own = caller.spec.queue
    exported, unset = (own.exported, own.unset) if own else ([], [])
    passed = dict[str, str | None]()
    if request.exports_all:
        passed = {**dict.fromkeys(unset), **{name: caller.spec.env.get(name) for name in exported}, **caller.changed}
        passed |= {name: value for name, value in caller.env.items() if _OF_THE_ARRAY.fullmatch(name)}
    elif caller.submitter.login_env is None:
        raise Refusal(
            "the new job needs a login's variables, and none came with this one, since your profile failed or no script"
            " was seen to name that command. Pass the job's own, with --export=ALL or -V"
        )
    else:
        exported = [*exported, *caller.submitter.tuning]
    for name, value in request.exports.items():
        passed[name] = caller.changed.get(name, caller.env.get(name)) if value is None else value
    lasting = {name: value for name, value in caller.spec.env.items() if name not in exported and name not in passed}
    return lasting, passed


def wrapped(request: Request, operands: Sequence[str], words: Sequence[str]) -> str | None:
    """The script that `sbatch --wrap` or `qsub -- COMMAND` stands for."""
    if "wrap" in request.switches:
        return f"#!/bin/sh\n{request.switches['wrap']}\n"
    is_command = request.queue == "pbs" and operands and words[: -len(operands)][-1:] == ["--"]
    return f"#!/bin/sh\n{shlex.join(operands)}\n" if is_command else None
