"""Refuses a job that surely starts a container. One that only may do so fails at its first cut, if it does."""

import re
from collections.abc import Sequence

from towline.programs.script_patterns import code_that_surely_runs
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import LAUNCHER
from towline.shell.shell_text import COMMAND_START

_WITH_VERB, _ALONE = "apptainer|singularity|docker|podman(?:-hpc)?|enroot|sarus", "shifter|ch-run"
_GAP = r"[ \t_]++"  # a quoted space has become an underscore
_FOLDER = r"(?:[\w./~${}-]{0,200}/)?"
_RUNTIME = re.compile(
    rf"(?:{_FOLDER}(?P<with_verb>{_WITH_VERB})(?:{_GAP}-[a-zA-Z-]++)*+{_GAP}"
    rf"(?:exec|run|shell|start|instance{_GAP}start)(?![^\s_])"
    rf"|(?:/usr/bin/)?(?P<alone>{_ALONE})(?=\s|_-|$))"  # with another path, it may be the user's own program
)
_IN_A_SCRIPT = re.compile(
    rf"{COMMAND_START}(?:{_FOLDER}(?:{LAUNCHER.pattern})[ \t_](?:[^\n;&|]*?[ \t])??)?{_RUNTIME.pattern}",
    re.MULTILINE,
)


def refuse_container_command(argv: Sequence[str]) -> None:
    _refuse("the job", _RUNTIME.match(" ".join(argv[:8])))


def refuse_container_script(name: str, text: str) -> None:
    if re.search(f"{_WITH_VERB}|{_ALONE}", text):
        _refuse(name, _IN_A_SCRIPT.search(code_that_surely_runs(text)))


def _refuse(who: str, found: re.Match[str] | None) -> None:
    if found:
        raise Refusal(
            f"{who} starts a container with `{found['with_verb'] or found['alone']}`, and Towline cannot save or move"
            " one. Install the program outside the image, and run it directly: its libraries and its Python go with"
            " the job"
        )
