"""Tells when a job has long made no progress, and fails it if its owner has asked for that.

Only time in which its processes could run and reach each other counts. Each checkpoint holds the time so far, so moves
do not hide a deadlock.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from towline.host.clock import now_s
from towline.pilot.lead.gang import Gang
from towline.protocol.base import Refusal
from towline.protocol.gang import CheckProgress, Failure, Progress
from towline.protocol.orders import Report, Stuck
from towline.protocol.stacks import GetStacks, Stack, in_a_sentence, merged

SAID_AFTER_S = 60.0
_LOOK_S, _LOOK_WHILE_WORKING_S = 2.0, 15.0
_STACKS_IN_A_REASON = 3


def is_stuck(nodes: Sequence[Progress], *, has_step_limit: bool) -> bool:
    """A script that works cannot free ranks that all wait for messages, but it may be about to feed a blocked one."""
    ranks = {activity for node in nodes for activity in node.ranks}
    scripts = {activity for node in nodes for activity in node.scripts}
    if has_step_limit:  # its launcher will end it, as `timeout` would
        scripts.add("works")
    return ranks == {"awaits messages"} or ("works" not in ranks | scripts and bool(ranks or "blocked" in scripts))


async def stacks_of(nodes: Gang) -> list[Stack]:
    answers = await nodes.ask_all(GetStacks(incarnation=nodes.launch.incarnation), list[Stack])
    return merged(stack for answer in answers for stack in answer)


async def watch_progress(
    nodes: Gang, is_stalled: Callable[[], object], has_step_limit: Callable[[], bool], report: Callable[[Report], None]
) -> Failure:
    """Returns only if the job is to fail."""
    own, limit_s, was_said = nodes.own, nodes.launch.spec.fail_if_stuck_s, False
    looked_s, said_after_s = now_s(), min(SAID_AFTER_S, (limit_s or 2 * SAID_AFTER_S) / 2)
    while not limit_s or own.stuck_s < limit_s:
        gap_s, looked_s = min(now_s() - looked_s, 2 * _LOOK_S), now_s()
        is_decisive = any(own.stuck_s < each_s <= own.stuck_s + gap_s for each_s in (said_after_s, limit_s or 0.0))
        answers = await nodes.ask_all(CheckProgress(asks_for_timers=is_decisive), Progress | None)
        if is_working := any(each and "works" in each.ranks for each in answers):
            own.stuck_s = 0.0
        elif all(answers) and not is_stalled():
            own.stuck_s = own.stuck_s + gap_s if is_stuck(answers, has_step_limit=has_step_limit()) else 0.0
        if was_said != (own.stuck_s >= said_after_s):
            was_said = not was_said
            report(Stuck(incarnation=nodes.launch.incarnation, is_stuck=was_said, for_s=own.stuck_s))
        if not limit_s or own.stuck_s < limit_s:
            await asyncio.sleep(_LOOK_WHILE_WORKING_S if is_working and not limit_s else _LOOK_S)
    return Failure(text=f"it made no progress for {limit_s:g} s (--fail-if-stuck){await _where(nodes)}")


async def _where(nodes: Gang) -> str:
    with contextlib.suppress(Refusal):
        stacks = [each for each in await stacks_of(nodes) if each.frames][:_STACKS_IN_A_REASON]
        return "".join(f"; {each.who}: {in_a_sentence(each.frames)}" for each in stacks)
    return ""
