"""Reads the #TOWLINE lines of a chain that an earlier release began. That kept their text, but not what they meant."""

import contextlib
import os
import re
from collections.abc import Sequence

from msgspec.structs import replace

from towline.batch.directives import Directive, directives_in
from towline.batch.own_options import OPTION_FOR, own_lines, parsed_options, settings_named_in, success_check
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec
from towline.protocol.own_options import Options

_MAY_BE_PLACEHOLDER = re.compile(r"(?<!\$)\{[^\W\d][^{}$;'\"]*\}")


def options_in(script: str, lines: Sequence[Directive], caller: JobSpec) -> Options:
    """Only the first submission could fill a placeholder or bring a file. For those, the caller's setting stands."""
    callers, settings = _texts_of(caller), {}
    for line in lines:
        for option, name, value in settings_named_in(line.words(script)):
            is_brought = name == "stdin" and os.path.normpath(value).startswith(("/", "../"))
            if name in callers and (is_brought or _MAY_BE_PLACEHOLDER.search(value)):
                value = callers[name] if _has_line(caller, line) else ""
                if not value and name != "name":
                    raise line.refusal(
                        script,
                        f"{line.text}, and the earlier release that began this chain has not kept what {option} stood"
                        " for. Submit the next job yourself",
                    )
            if name in OPTION_FOR:
                settings[name] = value
    if settings.get("success_text") == callers["success_text"]:  # the command line may have said where to look
        settings = {name: callers[name] for name in ("success_file", "success_step")} | settings
    return parsed_options(settings)


def with_own_lines(leg: JobSpec) -> JobSpec:
    """For a leg that the earlier release may have queued. Its size stays, since its call may have set that."""
    if (queue := leg.queue) and queue.script and queue.own_directives and not leg.first_script:
        with contextlib.suppress(Refusal):  # its own call for the next leg gets that
            ours = options_in(queue.command, _lines_of(queue.script), leg)
            return replace(leg, stdin=ours.stdin, before=ours.before, after=ours.after, success=success_check(ours))
    return leg


def _lines_of(script: bytes) -> list[Directive]:
    return own_lines(directives_in(os.fsdecode(script)))


def _has_line(job: JobSpec, line: Directive) -> bool:
    """The first job has all lines of its chain, and is the only one whose spec lacks its script."""
    if not (job.queue and job.queue.script):
        return True
    return any(each.text == line.text for each in _lines_of(job.queue.script))


def _texts_of(job: JobSpec) -> dict[str, str]:
    texts = {name: getattr(job, name) for name in ("name", "stdin", "before", "after")}
    texts |= {f"success_{name}": getattr(job.success, name, None) for name in ("text", "file", "step")}
    return {name: text or "" for name, text in texts.items()}
