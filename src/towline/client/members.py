"""Expands a Job into its members, and checks each one's program. Nothing is sent yet."""

import filecmp
import functools
import os
import re
import subprocess
from collections import ChainMap
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

from towline.batch.arrays import parse_array
from towline.batch.units import parse_duration, parse_size
from towline.batch.whole_nodes import whole_nodes_of
from towline.client.batch_jobs import BatchScript, SbatchJob, read_batch_script
from towline.client.datasets import dataset_uses
from towline.client.deliveries import delivery_for
from towline.client.job import Job
from towline.client.needs import Needs
from towline.client.placeholders import Values, columns_named_in, fill, fill_command
from towline.client.script_copies import ScriptCopies
from towline.client.table import read_parameters
from towline.client.templates import MAX_TEMPLATE_BYTES, Templates, filled_script
from towline.host.raw_calls import refuse_untranslated_calls
from towline.programs.batch_script import ScriptStart, find_script, has_directives
from towline.programs.bundle import Bundle, Contents, Scope, files_of, identify, notes_for
from towline.programs.instructions import compiled_for
from towline.programs.machine import Machine
from towline.programs.resolve import Resolver
from towline.programs.text_inputs import text_inputs
from towline.protocol.base import Refusal
from towline.protocol.cells import has_real_nodes_memory
from towline.protocol.deployment import Deployment
from towline.protocol.jobs import WRITABLE_VARIABLE, Cells, JobSpec, MadeAtSubmission, SuccessCheck
from towline.protocol.providers import ScriptSettings
from towline.protocol.sizes import check_size
from towline.shell.shells import shell_among
from towline.store.tree_in import Filled

_NOT_STORED = "0" * 64
_OF_LOGIN_SHELLS = ("module", "ml", "source")


class ShellScript(NamedTuple):
    name: str
    text: str
    env: Mapping[str, str]  # that it starts with, as far as that is known


@dataclass
class Member:
    spec: JobSpec  # its `inputs` and `bundle` are set once the directory and the bundle below are stored
    directory: Path
    bundle: dict[str, Path | bytes]
    named: Path | None = None  # the directory as the user named it, perhaps through links
    filled: Filled = field(default_factory=dict)
    values: Values = field(default_factory=dict)  # its row of the table, and its number
    needs: Needs | None = None  # `spec` gets the ids when the coordinator has been asked
    asked_for: Sequence[str] = ()  # the real paths of `--bring`
    software: Mapping[str, Path | bytes] = field(default_factory=dict)  # the part of `bundle` that a key stands for
    named_outside: Collection[str] = ()  # the paths that it names and does not bring
    writes: tuple[str, ...] = ()  # the paths of `--writes`, as the user named them
    code: Collection[Path] = ()  # the binaries and scripts that it is seen to run
    script: ShellScript | None = None  # its batch script, if that is one of sh or bash

    @property
    def written_folders(self) -> list[str]:
        """A file of `--writes` travels only as a link's target does."""
        return [path for path in self.writes if not os.path.isfile(path)]


def expand(job: Job, deployment: Deployment | None = None, withheld_stdin: str = "") -> list[Member]:
    """Without a deployment, the job is taken to run on this machine. `withheld_stdin` is as in `Submitter`."""
    is_in_use = isinstance(job, SbatchJob)
    job, script = read_batch_script(job)
    machine, request = Machine(script.environ() if script else os.environ), script.request if script else None
    providers = [site.provider for site in deployment.sites.values()] if deployment else []
    sites_add_commands = any(isinstance(each, ScriptSettings) and each.setup for each in providers)
    is_judged_here = job.software != "site" and not (sites_add_commands or job.site_software)
    elsewhere = job.software == "mine" or bool(deployment and not deployment.is_one_machine)
    if (open_mpi := job.open_mpi and os.path.abspath(job.open_mpi)) and not any(
        Path(open_mpi).glob("lib*/**/libmpi.so.40")
    ):
        raise Refusal(f"{open_mpi} is no installation of Open MPI: it has no lib/libmpi.so.40")
    scope = Scope(elsewhere and job.software != "site", open_mpi, elsewhere, _sites_software(job), is_in_use)
    planned, total_bytes, templates = list[tuple[Member, Contents]](), 0, Templates(job.templates)
    rows, datasets = _rows(job), dataset_uses(job.datasets, deployment, _NOT_STORED)
    machine.installations.datasets = [path for each in datasets for path in each.paths]
    numbers = [number for number in rows if number is not None]
    machine.shell.set_queue(is_batch=bool(script), has_directives=bool(request), has_key=bool(job.key))
    machine.shell.set_array(numbers)
    machine.shell.withheld_stdin = withheld_stdin
    machine.shell.given = job.env.keys()
    copies = ScriptCopies()
    if script:
        script.members, script.whole_nodes = numbers, whole_nodes_of(deployment, job.sites)
    for number, parameters in rows.items():
        try:
            planned.append(_member(job, number, parameters, machine, scope, templates, is_judged_here, script, copies))
            member, values = planned[-1][0], _values(number, parameters)
            member.values, member.writes = values, tuple(fill(path, values) for path in job.writes)
            member.asked_for = [os.path.realpath(fill(path, values)) for path in job.bring]
            member.spec.datasets = datasets
            total_bytes = check_size(member.spec, total_bytes)
            needs = Needs(job.needs, job.input_from, values, request)
            member.needs = needs if needs.words or needs.has_dependency else None
        except Refusal as refusal:
            raise Refusal(f"member {number}: {refusal}") if planned and number is not None else refusal from None
    software = {each: files_of(each, machine.shell, with_spare=False) for each in {each for _, each in planned}}
    bundles = {each: files_of(each, machine.shell, with_spare=True) for each in software}
    ids = {contents: identify(files) for contents, files in software.items()}
    notes = notes_for(bundles, {member.directory for member, _ in planned}, machine)
    for contents, files in bundles.items():
        files |= notes[contents]
    named = _not_left_to_sites(machine.installations.named_paths, [member.spec for member, _ in planned])
    for member, contents in planned:
        member.bundle, member.spec.software_id = bundles[contents], ids[contents]
        member.software, member.named_outside = software[contents], named
        if member.spec.queue and (copy := member.spec.queue.copy):
            member.bundle[copy.file] = copies.texts[copy.file]
    return [member for member, _ in planned]


def _sites_software(job: Job) -> tuple[str, ...]:
    """Each path as it was given, and where this machine's links lead it."""
    if {"", "/"} & {os.path.realpath(path) if path else "" for path in job.site_software}:
        raise Refusal("--site-software takes a program or its directory. For all software, use --software site")
    return tuple(
        dict.fromkeys(read(path) for path in job.site_software for read in (os.path.abspath, os.path.realpath))
    )


@functools.lru_cache(maxsize=1)
def _members_at_once(array: str | None) -> int | None:
    return parse_array(array)[1] if array else None


def values_by_member(job: Job) -> dict[int | None, Values]:
    return {number: _values(number, parameters) for number, parameters in _rows(job).items()}


def _rows(job: Job) -> Mapping[int, Values] | Mapping[None, Values]:
    numbers = parse_array(job.array)[0] if job.array else None
    if not job.parameters:
        return {number: {} for number in numbers} if numbers else {None: {}}
    table = read_parameters(Path(job.parameters), columns_named_in(repr(job)), lambda: _columns_in_files(job))
    if absent := [number for number in numbers or () if number not in table]:
        raise Refusal(f"{job.parameters} has no row for member {absent[0]}")
    return {number: table[number] for number in numbers or table}


def _columns_in_files(job: Job) -> set[str]:
    """Those that the job's text inputs name, or the files of its commands."""
    directory = Path(job.input)
    words = [*(word for each in job.commands for word in each.argv), *(e.partition(":")[0] for e in job.templates)]
    named = (directory / word for word in words if os.path.isfile(directory / word))
    texts = [path.read_bytes() for path in named if path.stat().st_size <= MAX_TEMPLATE_BYTES]
    return columns_named_in(os.fsdecode(b"\n".join([*texts, *(text for _, text in text_inputs(directory))])))


def _values(number: int | None, parameters: Values) -> Values:
    return parameters if number is None else {**parameters, "member": str(number)}


def _member(
    job: Job,
    number: int | None,
    parameters: Values,
    machine: Machine,
    scope: Scope,
    templates: Templates,
    is_judged_here: bool,
    script: BatchScript | None,
    copies: ScriptCopies,
) -> tuple[Member, Contents]:
    values, commands = _values(number, parameters), job.commands

    def optional(text: str | None, *, may_be_code: bool = False) -> str | None:
        return fill(text, values, may_be_code=may_be_code) if text else None

    directory = named = Path(fill(job.input, values))
    if not directory.is_dir():
        raise Refusal(f"the input directory {directory} does not exist")
    directory = machine.real_path(directory.absolute())
    env = {name: fill(str(value), values) for name, value in job.env.items()}
    env.update({f"TOWLINE_PARAMETER_{name.upper()}": value for name, value in parameters.items() if value})
    start, seen_env = None, env
    columns, copied = set[str](), list[str]()
    filled, first = templates.fill(directory, values, columns), fill_command(commands[0].argv, values)[0]
    on_disk = find_script(first, directory) if filled and len(commands) == 1 else None
    is_examined = on_disk and (script or not has_directives(on_disk))  # with --no-batch, directives are comments
    filled_text = filled_script(on_disk, directory, filled) if on_disk and is_examined else None
    if script:
        text = script.text_for(first, directory)
        text = filled_text or text
        start = ScriptStart(script.interpreter_of(text), machine.modules_of(text, directory, tuple(job.env.items())))
        seen_env = env | start.modules.variables
    bundle = Bundle(scope, machine.installations, directory, seen_env)
    for path in job.bring:
        bundle.add_asked_for(Path(os.path.abspath(fill(path, values))))
    resolver = Resolver(directory, seen_env, machine, bundle, start)
    programs = [resolver.resolve(each.ranks, fill_command(each.argv, values)) for each in commands]
    for program, command in zip(programs, commands, strict=True):
        program.cores_per_rank = command.cores_per_rank
        program.memory_per_rank_bytes = parse_size(command.memory_per_rank) if command.memory_per_rank else None
    programs = script.sized(programs[0]) if script else programs
    before, after = optional(job.before, may_be_code=True), optional(job.after, may_be_code=True)
    resolver.add_command_line([before or "", after or ""])
    for place, (_, content) in filled.items():
        resolver.add_filled(directory / os.fsdecode(place), os.fsdecode(content))
    if stdin := optional(job.stdin):
        may_be_made = job.changes_its_inputs
        source = _find_stdin(stdin, directory, Path(job.stdin_from), may_be_made)
        if not source.is_relative_to(directory):
            source = _name_within(directory, source) or templates.made_from(source, directory, values) or source
        stdin = str(source.relative_to(directory)) if source.is_relative_to(directory) else None
        if not source.is_file() and not (stdin and may_be_made):
            raise Refusal(f"the file {source}, for standard input, does not exist")
        if source.is_relative_to("/proc/self/fd"):
            templates.refuse_unfilled(source, values)
        if not stdin:
            bundle.stdin, copied = source, job.stdin_copied_from
    mpi = resolver.finish()
    if scope.elsewhere and job.raw_calls == "check":  # nodes check too, but only after the wait in a queue
        refuse_untranslated_calls(resolver.own_builds())
    which = machine.which_for(env, directory)
    _check_step("before", before, directory, which, is_judged_here)
    _check_step("after", after, directory, which, is_judged_here)
    texts = [before or "", after or "", *(word for program in programs for word in program.argv)]
    _refuse_empty_cells(parameters, texts, resolver.code, directory, job.parameters or "")
    machine.shell.refuse_secrets(resolver.code, lambda: resolver.imported(texts), directory, texts, env)
    machine.shell.refuse_queue_variables(resolver.code, directory, texts, env)
    machine.shell.code |= resolver.code
    env = machine.shell.tuning | resolver.variables() | env
    success, success_step = optional(job.success_text), optional(job.success_step) or msgspec.UNSET
    writable = [*(fill(path, values) for path in job.writes), *filter(None, env.get(WRITABLE_VARIABLE, "").split(":"))]
    spec = JobSpec(
        programs=programs,
        batch=bool(script),
        queue=script.queue_job(directory, writable, start.modules.home) if script and start else None,
        first_script=script.as_first(job, values, stdin) if script else None,
        inputs=_NOT_STORED,
        bundle=_NOT_STORED,
        mpi=mpi,
        built_with=resolver.built_with(),
        mpi_version=resolver.mpi_version(),
        neighbour_order=resolver.neighbour_order(),
        input_path=str(directory),
        name=fill(job.name, values) or os.path.basename(fill_command(commands[0].argv, values)[0]),
        member=number,
        project=job.project,
        needs_at_least=job.needs_at_least,
        deliveries=[delivery_for(text, values) for text in job.deliver],
        members_at_once=_members_at_once(job.array),
        env=env,
        time_s=parse_duration(job.time) if job.time else None,
        checkpoint=job.checkpoint,
        checkpoint_every_s=parse_duration(job.checkpoint_every) if job.checkpoint_every else None,
        compiled_for=compiled_for(resolver.own_builds()),
        any_vendor=job.vendors == "any" if job.vendors else not (before or after) and resolver.suits_any_vendor(),
        allows_raw_calls=job.raw_calls == "allow",
        max_time_s=parse_duration(job.max_time) if job.max_time else None,
        fail_if_stuck_s=parse_duration(job.fail_if_stuck) if job.fail_if_stuck else None,
        linger_s=parse_duration(job.linger) if job.linger else None,
        max_slowdown=job.max_slowdown,
        max_uncopied_s=parse_duration(job.max_uncopied) if job.max_uncopied else None,
        cores_per_rank=job.cores_per_rank or 1,
        memory_per_rank_bytes=parse_size(job.memory_per_rank) if job.memory_per_rank else None,
        ranks_per_cell=job.ranks_per_cell,
        cells=Cells(are_whole=bundle.mpi.makes_shared_windows() or has_real_nodes_memory(env)),
        sites=job.sites,
        site_software=list(scope.sites_software),
        priority=job.priority,
        retries=job.retries,
        stdin=stdin,
        before=before,
        after=after,
        success=SuccessCheck(text=success, file=optional(job.success_file), step=success_step) if success else None,
    )
    places = [*(directory / os.fsdecode(place) for place in filled), *(template for template, _ in filled.values())]
    stdin_places = _places_of(list(map(Path, copied)), directory)
    if places or stdin_places:
        spec.made = MadeAtSubmission(
            templates=_places_of(places, directory), columns=sorted(columns), stdin=stdin_places
        )
    if spec.queue and start:
        spec.queue.writes = [os.path.realpath(fill(path, values)) for path in job.writes]
        spec.queue.copy = copies.take(fill_command(commands[0].argv, values), programs[0], start, directory, filled)
        if spec.queue.copy and number is not None:
            spec.queue.shared_id = copies.shared_id(spec.queue.copy, resolver.code)
    member = Member(spec, directory, {}, named, filled, code=resolver.code)
    if script and start and shell_among(start.interpreter) in ("sh", "bash", "dash", "ksh"):
        member.script = ShellScript(first, text, _scripts_variables(spec, machine, scope, seen_env))
    return member, bundle.finish()


def _scripts_variables(spec: JobSpec, machine: Machine, scope: Scope, own: Mapping[str, str]) -> Mapping[str, str]:
    given = machine.shell.env if scope.own_system or not scope.elsewhere else machine.shell.for_sites_software
    of_queue = spec.queue.variables | {"PWD": spec.queue.directory} if spec.queue else {"PWD": spec.input_path}
    return ChainMap(of_queue, dict(own), given)


def _places_of(paths: Sequence[Path], directory: Path) -> list[str]:
    """Of those that lie in the directory."""
    inside = filter(None, (_name_within(directory, Path(os.path.abspath(path))) for path in paths))
    return sorted({MadeAtSubmission.name_of(str(path.relative_to(directory))) for path in inside})


def _not_left_to_sites(paths: Collection[str], specs: Sequence[JobSpec]) -> list[str]:
    writable = {path for spec in specs for path in spec.env.get(WRITABLE_VARIABLE, "").split(":") if path}
    left = {*map(os.path.normpath, writable), *map(os.path.realpath, writable), *specs[0].site_software}
    return sorted(
        path for path in map(os.path.normpath, paths) if left.isdisjoint((path, *map(str, Path(path).parents)))
    )


def _find_stdin(name: str, directory: Path, start: Path, may_be_made: bool) -> Path:
    """The name may start at the input directory or, like other paths, at `start`. It must not mean two files."""
    inside, beside = (Path(os.path.abspath(each / os.path.expanduser(name))) for each in (directory, start))
    if not beside.is_file() or os.path.realpath(inside) == os.path.realpath(beside):
        return inside
    if inside.is_file() and filecmp.cmp(inside, beside, shallow=False):
        return inside
    if inside.exists() or may_be_made:
        raise Refusal(f"standard input {name} may mean {inside} or {beside}: give the whole path of one")
    return beside


def _name_within(directory: Path, path: Path) -> Path | None:
    """The path in the directory to which links lead, as from the name by which the user's shell knows it."""
    reals = (Path(os.path.realpath(each)) / path.relative_to(each) for each in (*reversed(path.parents), path))
    return next((real for real in reals if real.is_relative_to(directory)), None)


def _refuse_empty_cells(parameters: Values, texts: list[str], code: set[Path], directory: Path, table: str) -> None:
    """Refuses an empty cell of the parameter table if the job's commands or code name that column's variable.

    Code that has the prefix alone builds such names as it runs. Then the column's name counts, also in a text input.
    """
    if not (empty := [name for name, value in parameters.items() if value is None]):
        return
    content = b"\n".join([*map(os.fsencode, texts), *map(Path.read_bytes, code)])
    columns = b"|".join(re.escape(os.fsencode(name.upper())) for name in parameters)
    builds_names = re.search(rb"TOWLINE_PARAMETER(?!_(?:%b))" % columns, content)
    inputs = (text for path, text in text_inputs(directory) if not path.samefile(table))
    words = b"\n".join([content, *inputs]).upper() if builds_names else b""
    for name in empty:
        variable = f"TOWLINE_PARAMETER_{name.upper()}"
        if variable.encode() in content or name.upper().encode() in words:
            raise Refusal(f"the table has no value for {name!r}, and the job reads {variable}")


def _check_step(
    step: str, command: str | None, directory: Path, which: Callable[[str], str | None], is_judged_here: bool
) -> None:
    """Refuses a step whose first word is a plain name that is not a command. Other text is left to the shell."""
    first = re.match(r"\s*([\w.+-]+)(\s|$)", command or "")
    if first and first[1].isdecimal():
        raise Refusal(f"`{step}` takes a shell command, and {first[1]!r} is a number")
    if first and is_judged_here and not which(first[1]) and not _is_the_shells_own(first[1]):
        hint = (
            f": write ./{first[1]}"
            if (directory / first[1]).is_file()
            else ". If the sites have it, use --software site"
        )
        raise Refusal(f"`{step}` names the command {first[1]!r}, which is not on PATH{hint}")


@functools.cache
def _is_the_shells_own(word: str) -> bool:
    asked = subprocess.run(["/bin/sh", "-c", 'command -v -- "$1"', "sh", word], capture_output=True)
    return asked.returncode == 0 or word in _OF_LOGIN_SHELLS
