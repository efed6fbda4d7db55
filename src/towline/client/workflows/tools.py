"""What the jobs of Cylc and Snakemake need besides their directories. Each tool is known by its script."""

import base64
import contextlib
import itertools
import json
import os
import re
import shlex
import shutil
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

from towline.programs.profile.login import after_login
from towline.protocol.base import Refusal
from towline.protocol.software import SITES_COMMAND
from towline.shell.shell_text import code_lines, read_script, words_in

CYLC_PYTHON_VARIABLE = "TOWLINE_CYLC_PYTHON"  # `cylc_runner` sets it
CYLC_STATUS_FILES = "log/job/*/*/*/job.status"
_CYLC_MARK = "\n# ++++ THIS IS A CYLC JOB SCRIPT ++++\n"
_SNAKEMAKE_CALL = re.compile(r" -m snakemake (--snakefile .*)")
_SNAKEMAKE_ARRAY = re.compile(r"\s+--slurm-jobstep-array-execs[=\s]'?([\w+/=]+)'?")
_STARTED, _SUCCEEDED, _MESSAGE = b"CYLC_JOB_INIT_TIME=", b"CYLC_JOB_EXIT=SUCCEEDED", b"CYLC_MESSAGE="


@dataclass
class Needs:
    directory: Path  # that goes with the job, and in which it starts
    arguments: list[str] = field(default_factory=list)  # for the script, before the caller's
    env: dict[str, str] = field(default_factory=dict)
    bring: list[str] = field(default_factory=list)
    writes: list[str] = field(default_factory=list)
    left_out: list[Path] = field(default_factory=list)  # the tool's own files, which stay behind
    status_file: str = ""
    is_of_tool: bool = False


def needs_of(text: str, script: Path, start: Path) -> Needs:
    """`start` is the directory in which Slurm would start the script."""
    if _CYLC_MARK in text:
        return _for_cylc(text, script)
    if call := _SNAKEMAKE_CALL.search(text):
        with contextlib.suppress(ValueError):  # no line that Snakemake has written
            return _for_snakemake(shlex.split(call[1]), start)
    return Needs(start)


def own_folders(*, is_cylc: bool) -> tuple[str, ...]:
    """Where the tool keeps its own records, which it changes while its jobs run. No stale version there counts."""
    return ("log", ".service") if is_cylc else (".snakemake",)


def _for_cylc(text: str, script: Path) -> Needs:
    """The run directory goes, without the scheduler's keys, databases and log."""
    if "export CYLC_TASK_COMMS_METHOD=poll\n" not in text:
        raise Refusal(
            "a task cannot reach Cylc's scheduler from Towline's nodes, and must not report success before its files"
            " are back. Set `communication method = poll` for this platform in global.cylc"
        )
    if not (status := script.with_name("job.status")).match(CYLC_STATUS_FILES):
        raise Refusal(f"{script} is a job script of Cylc's, and is not in its place below a run directory's log/job")
    run = script.parents[5]
    private = [path for path in (run / ".service").iterdir() if path.name not in ("etc", "contact")]
    cylc = [os.environ.get(CYLC_PYTHON_VARIABLE), shutil.which("cylc")]
    cylc += os.environ.get("CYLC_PYTHONPATH", "").split(":")
    # Cylc would leave an empty entry in it, and so have Python search the home, which does not go with the job.
    entries = filter(None, after_login("/bin/bash", os.environ).get("PYTHONPATH", "").split(":"))
    return Needs(
        run,
        env={"PYTHONPATH": ":".join(entries) or str(run / "lib/python")},
        arguments=["noreinvoke"],  # or it would start a login shell, which reads the site's profile
        bring=[path for path in cylc if path and os.path.isabs(path) and os.path.exists(path)],
        left_out=[*private, run / "log/scheduler", run / "log/db", run / "log/db-journal", status],
        status_file=str(status.relative_to(run)),
        is_of_tool=True,
    )


def _for_snakemake(words: list[str], start: Path) -> Needs:
    """Snakemake runs again in the job, where it reads the rules and may add to its cache of them."""
    options = dict(itertools.pairwise(words))
    snakefile = start / options["--snakefile"]
    rules = [snakefile, *snakefile.parent.glob("*.smk"), *snakefile.parent.glob("rules/**/*.smk")]
    names = words_in(line for path in rules for line in code_lines(read_script(path)))
    commands = (shutil.which(name) for name in sorted(names) if "/" not in name and not SITES_COMMAND.fullmatch(name))
    folders = (snakefile.parent / name for name in ("rules", "scripts", "envs", "schemas"))
    sources = [str(path) for path in (*rules, *folders) if path.exists() and not _is_within(path, start)]
    written = filter(None, (options.get("--runtime-source-cache-path"), os.getcwd()))
    return Needs(
        start,
        bring=[*filter(None, commands), *sources],
        writes=[path for path in written if os.path.isdir(path) and not _is_within(Path(path), start)],
        is_of_tool=True,
    )


def with_members_apart(text: str) -> str:
    """Lets each member of Snakemake's array run its own job. Other scripts stay as they are.

    Snakemake would run that within the first member's job, which then waits for the first member's output.
    """
    if not (_SNAKEMAKE_CALL.search(text) and (array := _SNAKEMAKE_ARRAY.search(text))):
        return text
    try:
        packed = dict(json.loads(base64.b64decode(array[1])))
        calls = {int(member): os.fsdecode(zlib.decompress(bytes.fromhex(call))) for member, call in packed.items()}
    except (ValueError, TypeError, zlib.error):
        raise Refusal("this array of Snakemake's is of an unknown form. Leave out --slurm-array-jobs") from None
    head, _, first = text.replace(array[0], "").partition("\n")
    branches = "".join(f"{member})\n{call}\n;;\n" for member, call in (*calls.items(), ("*", first)))
    return f"{head}\ncase $SLURM_ARRAY_TASK_ID in\n{branches}esac\n"


def _is_within(path: Path, top: Path) -> bool:
    return path.resolve().is_relative_to(top.resolve())


def tell_cylc_of_start(status_file: Path, at: float) -> None:
    _add_lines(status_file, [_STARTED + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at)).encode()])


def tell_cylc_of_end(status_file: Path, jobs_version: bytes, *, has_completed: bool, is_all_back: bool) -> None:
    """Cylc believes this file without asking the queue, so it gets a task's claims only if they hold here."""
    untrue = (_SUCCEEDED,) * (not has_completed) + (_MESSAGE,) * (not is_all_back)
    _add_lines(status_file, [line for line in jobs_version.splitlines() if not line.startswith(untrue)])


def _add_lines(path: Path, lines: list[bytes]) -> None:
    """Adds those that the file lacks, in one write. Cylc may have removed the file, and then wants none."""
    with contextlib.suppress(FileNotFoundError):
        present = set(path.read_bytes().splitlines())
        with path.open("ab") as file:
            file.write(b"".join(line + b"\n" for line in lines if line not in present))
