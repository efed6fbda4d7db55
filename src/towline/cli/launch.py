"""`towline run` and `towline submit`."""

import contextlib
import os
import re
import shlex
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from towline.cli.attending import Attendant, Signals, interrupt_on_signals
from towline.cli.common import (
    as_ranges,
    connect,
    exit_by_outcome,
    harmless,
    json_option,
    note,
    note_delay,
    print_json,
    progress_bar,
)
from towline.cli.custody import Custody
from towline.cli.job_options import NotingDashes, OptionsFirst, build_job, job_options
from towline.cli.late_inputs import note_missed_inputs, note_races
from towline.cli.returning import Returns
from towline.cli.script_view import describe_script
from towline.cli.stdin import (
    Stdin,
    has_input,
    is_callers_stdin,
    is_stdin,
    names_of_stdin,
    own_stdin,
    refuse_late_stdin,
    saved_stdin,
)
from towline.client import Client, Job
from towline.client.batch_jobs import read_batch_script, slots_of
from towline.client.chains import descendants
from towline.client.placeholders import fill
from towline.client.session import default_home
from towline.embedded import create_embedded, temporary_deployment
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal
from towline.protocol.chains import was_spare
from towline.protocol.jobs import JobSpec, JobStatus

if TYPE_CHECKING:
    from towline.client.members import Member

_MOST_HISTORIES_READ = 10


@click.command(cls=NotingDashes, context_settings={"allow_interspersed_args": False})
@job_options
@click.option("--output", metavar="DIR", help="Fetch the working directory here. Default: update the input one.")
def run(output: str | None, **options: Any) -> None:
    """Run a program as mpiexec would, and wait for it.

    With no deployment, it runs on this machine. Interrupting it cancels the job, and brings its files back.
    """
    job = build_job(**options)
    interrupt_on_signals()
    began_at = time.time()
    with contextlib.ExitStack() as stack:
        may_come_late = _take_stdin(job, options["stdin"], saved_stdin())
        home, lifeline = Home(default_home()), None
        if not home.file.exists():
            home, lifeline = stack.enter_context(temporary_deployment(slots_of(job)))
        members = _expand(job)  # while that deployment's daemons start
        destinations = _destinations(members, output)
        if lifeline is None:
            client = stack.enter_context(connect())
        else:
            if "TOWLINE_HOME" in os.environ:
                note(f"there is no deployment in {default_home()}, so this runs on this machine")
            client = stack.enter_context(Client(home.path, on_delay=note_delay))
        custody = Custody(home, lifeline)
        with custody.submitting(), progress_bar("Sending") as progress:
            ids = client.submit_members(members, job.key, progress, note)
        inputs = {id: member.directory for id, member in zip(ids, members, strict=True)}
        returns = Returns(client, dict(zip(ids, destinations, strict=True)), has_output=bool(output))
        jobs, is_whole, signals = list[JobStatus](), True, Signals()
        stack.enter_context(signals.taking())
        while ids:  # then those that these have submitted, and so on
            attendant = Attendant(client, {id: inputs[id] for id in ids}, returns.following(ids), signals)
            with custody.running(ids):
                ended, output_was_shown = attendant.wait()
            with custody.delivering(ids, output_was_shown=output_was_shown):
                is_stale = note_missed_inputs(client, ended, began_at)
                _name_killed_processes(client, ended)
                later = descendants(client, ids) if job.batch or job.before or job.after else []
                later = [each for each in later if not was_spare(each.job)]
                is_stale |= not later and note_races(client, jobs + ended)
                returns.bring_back(ended, legs_follow=bool(later))
            jobs, is_whole = jobs + ended, is_whole and output_was_shown and not is_stale
            for each, origin in later:
                inputs[each.id], returns.places[each.id] = inputs[origin], returns.places[origin]
            if ids := [each.job.id for each in later]:
                with custody.submitting():
                    doing = "stopping" if signals.is_stopping else "going on with"
                    note(f"{doing} job{'s' * (len(ids) > 1)} {as_ranges(ids)}, which the script has submitted")
        if may_come_late:
            refuse_late_stdin()
        exit_by_outcome([each for each in jobs if not was_spare(each)], delivered=is_whole)


@click.command(cls=OptionsFirst)
@job_options
@click.option("--dry-run", is_flag=True, help="Check everything and show what would run, but submit nothing.")
@json_option
def submit(dry_run: bool, as_json: bool, **options: Any) -> None:
    """Queue a job or an array, and return once it is safely stored."""
    job = build_job(**options)
    members = _expand(job, _take_stdin(job, options["stdin"], own_stdin(has_key=bool(job.key))))
    if not Home(default_home()).file.exists():
        if dry_run:
            return _show_plan(job, [member.spec for member in members], as_json)
        create_embedded(default_home(), slots_of(job))
        note(f"there was no deployment, so one now runs on this machine, in {default_home()}. `towline down` stops it")
    with connect() as client:
        if dry_run:
            return _show_plan(job, client.check(job, note), as_json)
        with progress_bar("Sending") as progress:
            ids = client.submit_members(members, job.key, progress, note)
        show_submitted(ids, as_json)  # at once, since an interrupt no longer withdraws them
        if client.home.deployment.copies < 2 and client.settings().copies < 2:
            note("this deployment has one site, so it keeps one copy of a job's data")


def _take_stdin(job: Job, option: str | None, taking: contextlib.AbstractContextManager[Stdin]) -> str:
    """Sets `job.stdin` from this process's own. If that is withheld from the job, returns why."""
    if is_stdin(job.parameters):
        return ""
    if option in ("-", "/dev/stdin"):
        taking = saved_stdin(to_its_end=True)
    elif job.stdin:
        if not option:
            _refuse_second_stdin(job, job.stdin)
        return ""
    job.stdin_copied_from = names_of_stdin()
    name, taken = _name_of_stdin(job), click.get_current_context().with_resource(taking)
    job.stdin = name or taken.path
    return taken.withheld


def _refuse_second_stdin(job: Job, name: str) -> None:
    if not has_input() or any(is_stdin(os.path.join(top, name)) for top in (job.input, job.stdin_from)):
        return
    if is_callers_stdin():  # such as a loop's list
        return note(f"the job reads {name}, as its job file says, and not the standard input of this command")
    raise Refusal(
        f"the job file gives {name} as standard input, and this command has another. Choose with --stdin FILE, or"
        " add </dev/null"
    )


def _name_of_stdin(job: Job) -> str | None:
    """`< FILE` is `--stdin FILE` if the job may make its own version of that file before the ranks start.

    A pattern of `input_from` that merely matches it is no sign of that: the user may have edited it for this run.
    """
    names = [name for name in names_of_stdin() if "{" not in name]  # braces would be taken for a placeholder
    words = set(re.split(r"[\s:;&|<>()'\"/=]+", " ".join([job.before or "", *job.templates, *job.input_from])))
    meant = [name for name in names if os.path.basename(name) in words]
    meant += names if job.changes_its_inputs and not job.input_from else []
    return meant[0] if meant else None


def show_submitted(ids: Sequence[JobId], as_json: bool) -> None:
    if as_json:
        return print_json({"jobs": ids})
    click.echo("\n".join(ids))
    these = as_ranges(ids)
    steps = (f"status --watch {these}", f"logs -f {ids[0]}", f"wait {these}", f"fetch {these} results")
    note(f"submitted job{'s' * (len(ids) > 1)} {these}. Next:" + "".join(f"\n  towline {step}" for step in steps))


def _show_plan(job: Job, specs: Sequence[JobSpec], as_json: bool) -> None:
    from towline.programs.environment import Shell  # see `_expand`

    script = read_batch_script(job)[1]
    readings = script.request.readings if script and script.request else []
    if as_json:
        directives = {"directives": [each._asdict() for each in readings]} if readings else {}
        return print_json({"jobs": [], "would_run": specs, **directives})
    for line in describe_script(script, specs[0]) if script else ():
        click.echo(harmless(line))
    for spec in specs:
        env = "".join(f"{name}={shlex.quote(value)} " for name, value in spec.env.items())
        commands = " : ".join(f"-n {program.ranks} {shlex.join(program.argv)}" for program in spec.programs)
        if script:
            commands = f"--batch -n {spec.ranks} {shlex.join(spec.programs[0].argv)}"
        member = "" if spec.member is None else f"member {spec.member}: "
        click.echo(harmless(f"{member}in {spec.input_path}: {env}{commands}"))
    if secrets := sorted(Shell().secrets.difference(specs[0].env)):
        note(f"the rest of your environment would go too, less what looks like a secret: {' '.join(secrets)}")
    note(f"{len(specs)} job{'s' * (len(specs) > 1)} would be submitted")


def _expand(job: Job, withheld_stdin: str = "") -> list["Member"]:
    from towline.client.members import expand  # slow to import, so `run` starts its daemons first

    home = Home(default_home())
    if home.file.exists() and home.is_handed_out:
        with connect() as client:
            return expand(job, client.settings(), withheld_stdin)
    return expand(job, home.deployment if home.file.exists() else None, withheld_stdin)


def _destinations(members: Sequence["Member"], output: str | None) -> list[Path]:
    """The output directory is checked before the run, so that a mistake does not show only at its end."""
    if output is None:
        paths = [member.directory for member in members]
        if len(set(paths)) < len(paths):
            raise click.UsageError("The members share one input directory, so say where results go: --output DIR")
    else:
        paths = [_output_of(member, output) for member in members]
        if len(set(map(os.path.realpath, paths))) < len(paths):
            raise click.UsageError(f"With --output {output}, some members would share a folder")
    for path in paths:
        nearest = next(each for each in (path.absolute(), *path.absolute().parents) if each.exists())
        if not (nearest.is_dir() and os.access(nearest, os.W_OK)):
            raise click.UsageError(f"Results cannot be written to {path}: choose another place with --output")
    return paths


def _output_of(member: "Member", output: str) -> Path:
    """It depends on that member alone, so one that is run again by itself lands where it did."""
    path = Path(fill(output, member.values))
    has_member = Path(fill(output, {**member.values, "member": "-1"})) != path
    return path if member.spec.member is None or has_member else path / str(member.spec.member)


def _name_killed_processes(client: Client, jobs: Sequence[JobStatus]) -> None:
    """With no deployment, the history that names them ends with this command."""
    with contextlib.suppress(Refusal):  # this must not keep the results from being delivered
        for job in jobs[:_MOST_HISTORIES_READ]:
            for line in [line for line in client.story(job.id) if line.kind == "killed"][-1:]:
                note(f"job {job.id}: {line.text}")
