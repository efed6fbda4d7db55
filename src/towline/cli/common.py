"""What the commands share: the connection, argument types, and writing to the terminal."""

import contextlib
import os
import re
import stat
import sys
from collections.abc import Iterable, Iterator, Sequence

import click
import msgspec

from towline.batch.units import parse_duration, parse_size
from towline.cli.transcript import Transcript
from towline.client import Client, JobStatus, Line, Restart
from towline.client.names import expand_names, may_be_a_name
from towline.client.session import default_home
from towline.embedded import wake_embedded
from towline.host.home import Home
from towline.protocol.base import JobId, Refusal
from towline.protocol.job_names import as_ranges as as_ranges
from towline.store.tree import Progress

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
no_chain_option = click.option("--no-chain", is_flag=True, help="Only these jobs, and none that they submit.")
_ESCAPE_SEQUENCE = re.compile(r"\x1b\[[0-9;?]*[A-Za-z]|\x1b\][^\x00-\x1f]*(?:\x07|\x1b\\)")
_CONTROL = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")  # the last two ranges reorder text
_notes_transcript: Transcript | None = None  # set while stderr is a file that takes live output too


def connect() -> Client:
    wake_embedded(Home(default_home()))
    return Client(on_delay=note_delay)


def note_delay() -> None:
    note("waiting for a coordinator to answer")


def site_names(_: click.Context, __: click.Parameter, start: str) -> list[str]:
    """Lists the site names for a shell's completion."""
    try:
        return [name for name in Home(default_home()).deployment.sites if name.startswith(start)]
    except (OSError, Refusal):
        return []


def harmless(text: str) -> str:
    """Replaces control characters with spaces: a reason may quote a job's output, which could drive the terminal."""
    return _CONTROL.sub(" ", _ESCAPE_SEQUENCE.sub("", text))


def note(text: str) -> None:
    line = f"towline: {harmless(text)}"
    with contextlib.suppress(OSError):  # a terminal that has hung up must not stop the work that is left
        if _notes_transcript:
            _notes_transcript.write("note", line.encode(sys.stderr.encoding, "backslashreplace") + b"\n")
        else:
            click.echo(line, err=True)


def jobs_in_words(ids: Iterable[JobId]) -> str:
    unique = set(ids)
    return f"job{'s' * (len(unique) > 1)} {as_ranges(unique)}"


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def duration(_: click.Context, __: click.Parameter, text: str | None) -> float | None:
    try:
        return None if text is None else parse_duration(text)
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def size(_: click.Context, __: click.Parameter, text: str | None) -> int | None:
    try:
        return None if text is None else parse_size(text)
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def job_ids(
    context: click.Context, _: click.Parameter, words: Sequence[str], *, destructive: bool = False
) -> list[JobId]:
    """Each word is an id, a range such as 7-306, `last`, or a name such as gyre:137 or gyre:1-300."""
    if context.resilient_parsing or not any(may_be_a_name(word, destructive=destructive) for word in words):
        return list(dict.fromkeys(name for word in words for name in expand_names(word)))
    with connect() as client:
        try:
            return client.ids(words, destructive=destructive)
        except Refusal as refusal:
            if refusal.code == "invalid":
                raise click.BadParameter(str(refusal)) from None
            raise


def placement(sites: dict[str, int]) -> str:
    return " + ".join(f"{site} {ranks}" for site, ranks in sites.items())


@contextlib.contextmanager
def progress_bar(label: str) -> Iterator[Progress | None]:
    if not sys.stderr.isatty():
        yield None
        return
    from rich import progress
    from rich.console import Console

    columns = (label, progress.BarColumn(), progress.DownloadColumn(), progress.TransferSpeedColumn())
    with progress.Progress(*columns, console=Console(stderr=True), transient=True) as bar:
        task = bar.add_task(label, total=None)
        yield lambda done_bytes, total_bytes: bar.update(task, completed=done_bytes, total=total_bytes)


def show_live(events: Iterable[Line | Restart], *, stdout: bool, stderr_to: str | None) -> None:
    """`stderr_to` names the stream of ours that takes the program's stderr."""
    transcripts, told = _transcripts(), set[tuple[JobId, Transcript]]()
    for event in events:
        if isinstance(event, Restart):
            resumed = event.incarnation.resumed_from
            origin = "the start" if resumed is None else f"checkpoint {resumed}"
            note(f"job {event.job} restarts from {origin} on {placement(event.incarnation.sites)}")
            told = {each for each in told if each[0] != event.job}
        elif target := (stderr_to if event.stderr else "stdout" if stdout else None):
            transcript, source = transcripts[target], (event.job, event.rank, event.stderr)
            if event.replaces_bytes:
                is_removed = transcript.withdraw(source, event.replaces_bytes)
                if (event.job, transcript) not in told:
                    told.add((event.job, transcript))
                    _note_other_lines(event, target, is_removed=is_removed)
            transcript.write(source, event.data)


def _transcripts() -> dict[str, Transcript]:
    """If stdout and stderr are one file, they have one transcript, which also hears of our notes."""
    global _notes_transcript
    out, err = sys.stdout.fileno(), sys.stderr.fileno()
    errors, is_file = Transcript(err), stat.S_ISREG(os.fstat(err).st_mode)
    _notes_transcript = errors if is_file else None
    return {"stdout": errors if is_file and os.path.sameopenfile(out, err) else Transcript(out), "stderr": errors}


def _note_other_lines(line: Line, target: str, *, is_removed: bool) -> None:
    what = f"They are gone from {target}" if is_removed else "They were of a discarded run, and the true ones follow"
    note(f"since its restart, job {line.job} prints other lines than it had, first in rank {line.rank}. {what}")


def exit_by_outcome(jobs: Sequence[JobStatus], *, delivered: bool = True) -> None:
    unfinished = [job for job in jobs if job.state != "completed"]
    remarked = [job for job in jobs if job.state == "completed" and job.reason]
    for job in (*remarked[:3], *unfinished[:10]):
        note(f"job {job.id} {job.state}" + (f": {job.reason}" if job.reason else ""))
    if len(unfinished) > 10:
        note(f"nor did these complete: {as_ranges(job.id for job in unfinished[10:])}")
    sys.exit(0 if delivered and not unfinished else 1)
