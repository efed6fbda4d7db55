"""Keeps a client from asking for what an older coordinator would drop in silence.

A coordinator ignores the fields that it does not know, and states its level only from level 2 on. So one that states
none is taken for the first release.
"""

from collections.abc import Sequence

from towline.protocol.api import UploadPlan
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, StoryLine
from towline.protocol.levels import FIRST_LEVEL, PILOT_IS_NEWER


def newer_options(spec: JobSpec) -> list[str]:
    """What the job asks for that the first release lacks."""
    asked = {
        "--needs or --input-from": spec.needs,
        "--max-time": spec.max_time_s,
        "--max-slowdown": spec.max_slowdown,
        "--max-uncopied": spec.max_uncopied_s,
        "--project": spec.project,
        "a limit on an array's members": spec.members_at_once,
        "an MPI other than MPICH": spec.mpi != "mpich",
        "a program's own cores or memory": any(p.cores_per_rank or p.memory_per_rank_bytes for p in spec.programs),
    }
    return [what for what, value in asked.items() if value]


def with_refused_launch(explanation: str, story: Sequence[StoryLine]) -> str:
    """A coordinator of `7f5d46f` promises a start on pilots that refuse it for its age, and tells only the story."""
    if story and PILOT_IS_NEWER in (last := story[-1].text) and PILOT_IS_NEWER not in explanation:
        return f"{explanation}\nBut its last launch was refused: {last}"
    return explanation


def require_level(plan: UploadPlan, options: Sequence[str]) -> None:
    if options and plan.level == FIRST_LEVEL:
        raise Refusal(
            f"the coordinator runs an older release of Towline than this client, and might ignore {options[0]}."
            " Nothing was submitted. Have the deployment upgraded, or use a client of its release",
            "older_release",
        )
