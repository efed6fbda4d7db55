"""Decides whether a job's lines may follow what others have put in a file.

`fetch` merges only on proof: it has the job's receipt, the file has only grown since the submission, and no other try
of the job has added to it. Otherwise it changes nothing, and the user decides. It never searches a file for the lines,
since others may have written equal ones. `run` appends without proof, as a program under `mpiexec` does, unless a
killed fetch, or a run from before a restore, may have added the same lines.
"""

import os
import stat
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec.structs import replace

from towline.client.fetching.contents import Contents
from towline.client.fetching.inherited import Gap
from towline.client.fetching.plan import FileStep, Plan, Planner, Way
from towline.client.fetching.record import is_as
from towline.protocol.base import Refusal
from towline.store.times import mtime_of
from towline.store.tree import File
from towline.store.tree_content import extents_within

OnConflict = Literal["ask", "append", "replace"]
_MOST_NAMED = 5
_KILLED = "has grown since a killed fetch began to add them (take out any that it has before you give --append)"
_RESTORED = "may have them already, from a run that was lost when the deployment was restored"


class LinesDue(Refusal):
    def __init__(self, text: str, jobs: Sequence[int]) -> None:
        super().__init__(text, "conflict")
        self.jobs = jobs  # which the user is told to fetch first


async def settle_conflicts(planner: Planner, plan: Plan, contents: Contents, choice: OnConflict) -> list[bytes]:
    """Returns the files that the job's versions are to replace. Raises Refusal if the user must decide."""
    replaced, doubts = [], []
    for step in plan.files:
        if not (adding := step.adding) or step.way is not Way.APPEND:
            continue
        doubt = await _doubt_in_conflict(planner, plan, step, contents)
        adding.is_forced = (planner.is_run and doubt not in (_KILLED, _RESTORED)) or choice == "append"
        if doubt is None or adding.is_forced:
            continue
        if choice == "replace" and not step.is_nameless:
            replaced.append(step.names[0])
        elif doubt:
            doubts.append(f"{os.fsdecode(step.names[0])} {doubt}")
    if doubts:
        more = [f"{len(doubts) - _MOST_NAMED:,} more files are in doubt too"] * (len(doubts) > _MOST_NAMED)
        raise _needs_a_choice(planner.job, "; ".join(doubts[:_MOST_NAMED] + more))
    return replaced


async def refuse_to_drop_lines(
    planner: Planner, plan: Plan, contents: Contents, gaps: Mapping[bytes, Gap], choice: OnConflict
) -> None:
    """A file with a gap is written whole, which is right only if nobody else has added to it."""
    if planner.is_run or planner.is_interim or choice == "replace":
        return
    for real in (real for step in plan.files if step.way is not Way.APPEND for real in gaps.keys() & step.names):
        status, only_appends = plan.found[real], real in planner.wanted and planner.wanted[real].was_only_appended_to
        if only_appends and status and await _has_others_lines(planner, contents, real, status, gaps[real]):
            raise LinesDue(
                f"nothing of job {planner.job.partition(' ')[0]} was written, since {os.fsdecode(real)} has lines that"
                f" its version lacks, and those of job {', '.join(map(str, sorted(gaps[real].jobs)))} must come first."
                " Fetch the earlier jobs in their order, each with --no-chain, or give --replace to take its version"
                " and keep yours as NAME.yours. To leave the file as it is, give --exclude NAME",
                gaps[real].jobs,
            )


async def _has_others_lines(
    planner: Planner, contents: Contents, real: bytes, status: os.stat_result, gap: Gap
) -> bool:
    if gap.size_bytes is not None:
        return status.st_size > gap.size_bytes
    file, size = planner.wanted[real].entry, status.st_size
    if not (isinstance(file, File) and stat.S_ISREG(status.st_mode)) or planner.known(real, status):
        return False
    return size > file.size_bytes or not await contents.begins_with(real, _start_of(file, size))


def _start_of(file: File, size_bytes: int) -> File:
    return replace(file, size_bytes=size_bytes, extents=extents_within(file, 0, size_bytes))


async def find_spent(planner: Planner, plan: Plan, contents: Contents) -> set[bytes]:
    """Of the files that the job has removed or replaced, those that fetches have merged from just the lines it had.

    No record names such a file's bytes, so it would pass for the user's. Its lines are in the order of the fetches.
    """
    replaced = (real for step in plan.files if step.way is not Way.APPEND for real in step.names)
    spent = set[bytes]()
    leaving = {
        *plan.removals,
        *replaced,
        *(each.path for each in plan.links),
        *(each.path for each in plan.directories),
    }
    for real in leaving & planner.bytes_before_rows.keys():
        status, sent = plan.found.get(real), planner.sent.get(real)
        if not (status and sent and isinstance(file := sent.entry, File)) or planner.known(real, status):
            continue
        if not stat.S_ISREG(status.st_mode) or status.st_size != file.size_bytes:
            continue
        head = _start_of(file, planner.bytes_before_rows[real])
        if await contents.begins_with(real, head) and await contents.has_lines_of(real, file):
            spent.add(real)
    return spent


def _needs_a_choice(job: str, doubt: str) -> Refusal:
    return Refusal(
        f"nothing of job {job.partition(' ')[0]} was written, since its lines might come twice or be out of place:"
        f" {doubt}. Fetch it with --append to add its lines after what is there, or with --replace to take its"
        " version and keep yours as NAME.yours. To leave such a file as it is, give --exclude NAME",
        "conflict",
    )


async def _doubt_in_conflict(planner: Planner, plan: Plan, step: FileStep, contents: Contents) -> str | None:
    """None if no lines are due or nobody else has changed the file, and empty if the merge is proven right."""
    adding, file, real = step.adding, step.file, step.names[0]
    assert adding
    if adding.has_whole or adding.lines.end >= file.size_bytes or not (status := plan.found[real]):
        return None
    # Where the records fail: only a fetch gives the file both the job's content and, to the nanosecond, its time.
    looks_fetched = is_as(file, file.mtime_ns, status, real)
    was_killed = adding.lines.pending and adding.lines.pending.may_be_in(status.st_size)
    is_unproven = was_killed or (adding.doubt and not planner.is_run)
    if is_unproven and looks_fetched and await contents.begins_with(real, file):
        adding.is_all_there = True
        return None
    if was_killed:
        return _KILLED
    if step.old and status.st_size == adding.lines.end:
        return None
    sent = planner.sent.get(real)
    if real in planner.with_lost_lines:
        if status.st_size >= file.size_bytes and await contents.begins_with(real, file):
            adding.is_all_there = True
            return None
        if status.st_size != adding.lines.end:
            return _RESTORED
    if planner.is_run:
        return ""
    if sent and isinstance(sent.entry, File) and not await _has_only_grown(planner, contents, sent.entry, status):
        return "has been edited since the submission, and not only added to"
    return None if status.st_size == adding.lines.end == adding.sent_bytes else adding.doubt


async def _has_only_grown(planner: Planner, contents: Contents, sent: File, status: os.stat_result) -> bool:
    """Earlier jobs' lines are here in the order of their fetches, and the job's input may have them in another."""
    if await contents.begins_with(real := sent.path, sent):
        return True
    start, last = planner.bytes_before_rows.get(real), planner.record.written.get(real)
    if start is None or not (last and last.is_merged) or status.st_size < sent.size_bytes:
        return False
    if (mtime_of(status), status.st_ctime_ns) != (last.mtime_ns, last.ctime_ns):
        return False
    return await contents.begins_with(real, _start_of(sent, start))
