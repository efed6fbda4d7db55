"""Reads #TOWLINE lines, and records what they and the command line say for the jobs that the script may submit."""

import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from towline.batch.own_options import OPTION_FOR, OVERRIDING, parsed_options, settings_named_in
from towline.client.job import REMOVED_SETTINGS, Job
from towline.client.placeholders import Values, fill
from towline.protocol.own_options import Options

_NOT_IN_A_SCRIPT = (
    "command",
    "programs",
    "batch",
    "input",
    "stdin_from",
    "stdin_copied_from",
    "given",
    *REMOVED_SETTINGS,
)

Settings = Mapping[str, Any]  # by the fields of `Job`


def settings_in(options: Sequence[str]) -> Iterator[tuple[str, Any]]:
    """They are those of `towline submit`."""
    for option, name, value in settings_named_in(options):
        name = next((each for each in (name, f"{name}s") if each in Job.__struct_fields__), "")
        if not (name and option.startswith("-")) or name in _NOT_IN_A_SCRIPT:
            raise ValueError(f"a script cannot set {option}")
        if not value:
            raise ValueError(f"{option} needs a value")
        if name == "env":
            variable, equals, text = value.partition("=")
            if not equals and variable not in os.environ:
                raise ValueError(f"the variable {variable} is not set")
            yield name, {variable: text if equals else os.environ[variable]}
        else:
            yield from ((name, each) for each in (value.split(",") if name == "sites" else [value]))


def options_of(settings: Settings, values: Values) -> Options:
    return parsed_options(settings, lambda name, text: fill(text, values, may_be_code=name in ("before", "after")))


def given_elsewhere(job: Job, lines: Mapping[str, Settings]) -> Settings:
    """Those of the job's sizes, time and name that no #TOWLINE line has set."""
    said = {name: str(value) for line in lines.values() for name, value in line.items()}
    settings = {name: getattr(job, name) for name, option in OPTION_FOR.items() if option in OVERRIDING}
    return {name: value for name, value in settings.items() if value and str(value) != said.get(name)}


def options_by_line(job: Job, lines: Mapping[str, Settings], values: Values, stdin: str | None) -> dict[str, Options]:
    """`stdin` is the file of the job's directory that `job.stdin` has turned out to mean."""
    said, by_line = {name for line in lines.values() for name in line}, {}
    where = {name: getattr(job, name) for name in ("success_file", "success_step") if name not in said}
    for text, line in lines.items():
        by_line[text] = options_of({**where, **line} if "success_text" in line else line, values)
        if line.get("stdin") == job.stdin:
            by_line[text].stdin = stdin
    return by_line
