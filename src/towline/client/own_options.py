"""Reads #TOWLINE lines, and records what they and the command line say for the jobs that the script may submit."""

import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from towline.batch.own_options import OVERRIDING
from towline.client.job import REMOVED_SETTINGS, Job
from towline.client.placeholders import Values, fill
from towline.client.units import parse_duration, parse_size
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
# The field of `Options` for each field of `Job` that has one.
OPTION_FOR = {name.removesuffix("_bytes").removesuffix("_s"): name for name in Options.__struct_fields__}

Settings = Mapping[str, Any]  # by the fields of `Job`


def settings_in(options: Sequence[str]) -> Iterator[tuple[str, Any]]:
    """They are those of `towline submit`."""
    words = iter(options)
    for word in words:
        option, equals, value = word.partition("=")
        name = "ranks" if option in ("-n", "-np") else option.removeprefix("--").replace("-", "_")
        name = next((each for each in (name, f"{name}s") if each in Job.__struct_fields__), "")
        if not (name and option.startswith("-")) or name in _NOT_IN_A_SCRIPT:
            raise ValueError(f"a script cannot set {option}")
        if not (value := value if equals else next(words, "")):
            raise ValueError(f"{option} needs a value")
        if name == "env":
            variable, equals, text = value.partition("=")
            if not equals and variable not in os.environ:
                raise ValueError(f"the variable {variable} is not set")
            yield name, {variable: text if equals else os.environ[variable]}
        else:
            yield from ((name, each) for each in (value.split(",") if name == "sites" else [value]))


def options_of(settings: Settings, values: Values) -> Options:
    def read(name: str, text: str) -> Any:
        if name in ("ranks", "cores_per_rank"):
            return int(float(text))
        if name in ("memory_per_rank", "time"):
            return parse_duration(text) if name == "time" else parse_size(text)
        return fill(text, values, may_be_code=name in ("before", "after"))

    return Options(**{OPTION_FOR[name]: read(name, str(settings[name])) for name in OPTION_FOR if settings.get(name)})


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
