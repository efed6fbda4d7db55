"""The options of `run` and `submit`, and how they become a Job."""

import itertools
import os
import re
import shutil
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import click
import msgspec

from towline.cli.common import site_names
from towline.cli.launcher_line import TakesLauncherFlags, is_launchers_line
from towline.client import Command, Job
from towline.client.batch_jobs import with_own_directives
from towline.client.job import REMOVED_SETTINGS
from towline.programs.batch_script import has_directives
from towline.protocol.queue_commands import LAUNCHER
from towline.shell.shell_text import code_lines, read_script

F = TypeVar("F", bound=Callable[..., Any])

_AFTER_DASHES = "towline.after_dashes"
_OPTIONS = [
    click.option("-n", "-np", "ranks", type=click.IntRange(1), metavar="N", help="Ranks."),
    click.option(
        "--batch/--no-batch", default=None, help="Run it once, on N slots. Default: if it has #SBATCH or #PBS lines."
    ),
    click.option("--input", metavar="DIR", help="Copied in as the working directory. Default: the current one."),
    click.option(
        "--array", metavar="1-300", help="One job per member. {member} stands for its number. 1-300%20: 20 at a time."
    ),
    click.option("--parameters", metavar="CSV", help="One job per row. {column} stands for the row's value."),
    click.option(
        "--template", "templates", metavar="FILE[:NAME]", multiple=True, help="Fill those into this input too."
    ),
    click.option("--needs", metavar="IDS", multiple=True, help="Wait until these jobs have completed. Repeatable."),
    click.option("--needs-at-least", type=int, metavar="N", help="Run once all have ended, if N of them completed."),
    click.option("--input-from", metavar="IDS:GLOB[:DIR]", multiple=True, help="Wait, and take their files as inputs."),
    click.option("--writes", metavar="PATH", multiple=True, help="A folder or file outside that the job may change."),
    click.option("--deliver", metavar="GLOB:SITE:DIR", multiple=True, help="Write these files there as the job runs."),
    click.option("--dataset", "datasets", metavar="NAME", multiple=True, help="Data that sites hold. Repeatable."),
    click.option("--project", metavar="NAME", help="What `towline usage` counts it under."),
    click.option("--name", help="Shown in listings."),
    click.option("--time", metavar="D", help="Estimated run time."),
    click.option("--max-time", metavar="D", help="The job fails once it has run this long."),
    click.option("--env", metavar="K=V", multiple=True, help="Repeatable. K alone passes its present value."),
    click.option("--software", type=click.Choice(["mine", "site"]), help="Whose glibc, commands and Python to use."),
    click.option("--bring", metavar="PATH", multiple=True, help="A file or directory that the job reads. Repeatable."),
    click.option(
        "--site-software", metavar="PATH", multiple=True, help="Programs that are each site's own. Repeatable."
    ),
    click.option("--open-mpi", metavar="DIR", help="An Open MPI to use in the place of the program's own."),
    click.option("--key", help="Submitting the same again with the same key returns the same jobs."),
    click.option("--checkpoint", type=click.Choice(["process", "files"]), help="files: only between steps."),
    click.option("--checkpoint-every", metavar="D", help="Default: chosen from the measured cost and risk."),
    *(click.option("--" + name.replace("_", "-"), hidden=True) for name in REMOVED_SETTINGS),
    click.option("--cores-per-rank", type=int, metavar="N", help="For threads. Default: 1."),
    click.option("--memory-per-rank", metavar="SIZE", help="Such as 2G."),
    click.option("--ranks-per-cell", type=int, metavar="N", help="How many ranks share a node, and stay together."),
    click.option(
        "--site", "sites", metavar="NAME", multiple=True, shell_complete=site_names, help="Run only here. Repeatable."
    ),
    click.option("--vendors", type=click.Choice(["one", "any"]), help="Whether it may move between Intel and AMD."),
    click.option("--raw-calls", type=click.Choice(["check", "allow"]), help="Whether unfollowed system calls may run."),
    click.option("--max-slowdown", type=float, metavar="X", help="Never span sites at a higher cost. 1: never span."),
    click.option("--max-uncopied", metavar="D", help="The most work that may be saved at one site only."),
    click.option("--priority", type=int, metavar="N", help="Higher goes first, within your fair share."),
    click.option("--retries", type=int, metavar="N", help="Times to try again if the program fails. Default: 0."),
    click.option("--stdin", metavar="FILE", help="Standard input for rank 0."),
    click.option("--before", metavar="COMMAND", help="A shell command, run once before the ranks start."),
    click.option("--after", metavar="COMMAND", help="A shell command, run once after they have all succeeded."),
    click.option("--fail-if-stuck", metavar="D", help="Fail the job once it has made no progress for this long."),
    click.option("--linger", metavar="D", help="How long background processes are waited for. 0: kill them."),
    click.option("--success-text", metavar="TEXT", help="The job fails unless it prints these whole words..."),
    click.option("--success-file", metavar="GLOB", help="...or writes them to this file."),
    click.option(
        "--success-step", metavar="WORD", help="...in its last step, or the last whose command has this word."
    ),
    click.argument(
        "words",
        nargs=-1,
        required=True,
        type=click.UNPROCESSED,
        metavar="JOB.toml | SCRIPT ARGS... | -- PROGRAM ARGS...",
    ),
]


def job_options(command: F) -> F:
    for option in reversed(_OPTIONS):
        command = option(command)
    return command


class NotingDashes(TakesLauncherFlags):
    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        rest = super().parse_args(ctx, list(args))
        ctx.meta[_AFTER_DASHES] = args[: -len(ctx.params.get("words") or args)][-1:] == ["--"]
        return rest


class OptionsFirst(NotingDashes):
    """Takes options after a job file, but none after a program, whose own they may be."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        rest = super().parse_args(ctx, list(args))
        if not ctx.resilient_parsing and not _is_job_file((words := ctx.params["words"])[0]):
            parser = self.make_parser(ctx)
            parser.allow_interspersed_args = False
            if parser.parse_args(args)[0]["words"] != words:
                raise click.UsageError(
                    f"The options after {words[0]} may be its own or Towline's."
                    f" Write Towline's first, and then: -- {words[0]} ARGS",
                    ctx,
                )
        return rest


def _is_job_file(word: str) -> bool:
    return word.lower().endswith(".toml")


def build_job(words: Sequence[str], ranks: int | None, env: Sequence[str], **options: Any) -> Job:
    """Options on the command line take the place of those in a job file."""
    given: dict[str, Any] = {
        name: list(value) if isinstance(value, tuple) else value
        for name, value in options.items()
        if value not in (None, ())
    }
    if "stdin" in given:
        given["stdin_from"] = "."
    if "sites" in given:
        given["sites"] = [site for text in given["sites"] for site in text.split(",")]
    fields: dict[str, Any]
    try:
        fields = _job_file(words, ranks) if _is_job_file(words[0]) else _program(words, ranks, given)
        fields |= {"given": list(given), "env": {**fields.get("env", {}), **dict(map(_variable, env))}}
        return with_own_directives(Job(**fields | given))
    except ValueError as error:
        raise click.UsageError(re.sub(r"`(\w+)`", lambda name: "--" + name[1].replace("_", "-"), str(error))) from None


def _program(words: Sequence[str], ranks: int | None, given: dict[str, Any]) -> dict[str, Any]:
    """In `-n 4 -- FILE`, a script with directives is still each rank's program, unless it names a launcher."""
    described = {name: given[name] for name in ("input", "array") if name in given}
    path = Job(command=list(words), batch=True, **described).script_path if words[0] else None
    context = click.get_current_context(silent=True)
    is_batch = given.get("batch", bool(path and has_directives(path)))
    if "batch" not in given and is_batch and path and ranks and context and context.meta.get(_AFTER_DASHES):
        is_batch = any(map(LAUNCHER.fullmatch, re.findall(r"[\w.]+", "\n".join(code_lines(read_script(path))))))
    if is_batch and not (ranks and ":" in words):
        return {"command": list(words), "ranks": ranks, "batch": True}
    return {"programs": _commands(words, ranks), "batch": is_batch}


def _job_file(words: Sequence[str], ranks: int | None) -> dict[str, Any]:
    if len(words) > 1:
        raise click.UsageError(f"Put options before the job file, and nothing after it: {' '.join(words[1:])}")
    return msgspec.structs.asdict(Job.load(words[0])) | ({"ranks": ranks} if ranks else {})


@click.command(context_settings={"allow_interspersed_args": False}, add_help_option=False)
@click.option("-n", "-np", "ranks", type=click.IntRange(1))
@click.option("--cores-per-rank", type=int)
@click.option("--memory-per-rank")
@click.argument("command", nargs=-1, type=click.UNPROCESSED)
def _one_program() -> None:
    """Never run. click uses it to parse the options and the command of one of a job's executables."""


def _commands(words: Sequence[str], ranks: int | None) -> list[Command]:
    """As for mpiexec, a lone colon starts another executable: `a : -n 2 --cores-per-rank 4 b`."""
    names = {name for option in _one_program.params for name in option.opts if name.startswith("-")}
    colons = [at for at in range(len(words) - 1) if words[at] == ":" and not is_launchers_line(words)]
    starts = [at for at in colons if words[at + 1].partition("=")[0] in names or re.fullmatch(r"-n\d+", words[at + 1])]
    for at in colons:
        if at not in starts and _is_another_program(list(itertools.takewhile(":".__ne__, words[at + 1 :]))):
            raise click.UsageError(
                f"After a lone : the next program must begin with -n N, and this one has {words[at + 1]}. For its"
                " variables write `: -n N env K=V PROGRAM`. If the : is an argument, put the command in `sh -c`"
            )
    commands = []
    for start, end in itertools.pairwise([-1, *starts, len(words)]):
        given = _one_program.make_context("PROGRAM", list(words[start + 1 : end])).params
        given["ranks"] = given["ranks"] or (ranks if start < 0 else None)
        if not (given["ranks"] and given["command"] and given["command"][0]):
            raise click.UsageError("Give the number of ranks and the program, as in: -n 4 -- ./model")
        commands.append(
            Command(given["ranks"], list(given["command"]), given["cores_per_rank"], given["memory_per_rank"])
        )
    return commands


def _is_another_program(words: list[str]) -> bool:
    """Whether mpiexec's user would mean these words after a colon as a program, and not as in `cut -d : -f 1`."""
    if not words or not words[0].startswith("-"):
        return bool(words) and words[0].startswith("./") and bool(shutil.which(words[0]))
    has_ranks = any(re.fullmatch(r"--?np?", flag) and count.isdecimal() for flag, count in itertools.pairwise(words))
    return has_ranks or bool(re.fullmatch(r"--?(env\w*|wdir|hosts?|path)", words[0]))


def _variable(text: str) -> tuple[str, str]:
    name, equals, value = text.partition("=")
    if not equals and name not in os.environ:
        raise click.UsageError(f"--env {name}: that variable is not set. Write --env {name}=VALUE")
    return name, value if equals else os.environ[name]
