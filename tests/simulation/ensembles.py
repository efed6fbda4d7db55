"""A user who branches two members off a job, and submits an analysis that needs only some of them."""

import asyncio
import contextlib
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from tests.simulation.breach import require
from towline.coordinator.state.records import Job
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobSpec, JobStatus
from towline.protocol.stops import DataDestroyed, TooFewCompleted
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.client import StoreClient

if TYPE_CHECKING:
    from tests.simulation.users import User
    from tests.simulation.world import World


async def run_ensemble(world: "World", user: "User", store: StoreClient, parent: JobId) -> None:
    spec = user.specs[user.jobs.index(parent)]
    needed = [spec.inputs]  # chunks

    async def insist(request: api.Request, reply: Any = list[JobId]) -> Any:
        """None if a fault has caused a refusal."""
        while True:
            with contextlib.suppress(TimeoutError):
                if not isinstance(answer := await user.ask(request, reply), Refusal):
                    return answer
                puts = [event.files for event in world.checker.jobs[parent].events if event.files]
                is_excused = world.checker.explains(user, answer, needed + puts)
                if answer.code == "gone" and isinstance(request, api.Branch):
                    is_excused = request.root not in [each.root for each in world.checker.jobs[parent].kept]
                return require(is_excused, f"a sound request was refused: {answer}")

    plan = await insist(api.BeginUpload(key=(key := f"branch {parent}")), api.UploadPlan)
    if not plan or not plan.sites:
        return
    request = api.Branch(key=key, once=key, parent=parent, members=[], name="member", uploaded_to=plan.sites[0])
    members: list[JobId] = []
    with contextlib.suppress(StoreError):
        writer = store.writer(plan.sites[0], Hold.of_upload(plan.hold))
        for number in (1, 2):
            files = await writer.put_manifest(f"{key} {number}".encode())
            request.members.append(api.BranchMember(number=number, files=files, what="namelist"))
        needed += [*request.trees, await writer.put_manifest(b"", (), request.trees)]
        await writer.sync()
        while not members and (status := (await insist(api.GetJobs(ids=[parent]), list[JobStatus]))[0]):
            if status.checkpoint:
                request.root = status.checkpoint.root
                needed += world.stores.contents[request.root].chunks
                members = await insist(request) or []
            if status.checkpoint or status.state in ENDED:
                break
            await asyncio.sleep(1.0)
    if not members:
        return await insist(api.Withdraw(key=key, once=key))
    user.jobs, user.specs = [*user.jobs, *members], [*user.specs, spec, spec]
    for name in members:
        world.events.puts_promised[name].update(event.key for event in world.checker.jobs[name].events)
    analysis = replace(spec, needs=members, needs_at_least=world.kernel.random.randint(1, 2))
    if world.kernel.chance(0.5):
        user.cancel(members[0])
    sites = world.checker.holders()[spec.inputs] or plan.sites
    made = await insist(api.Submit(key=f"analysis {parent}", specs=[analysis], uploaded_to=sites[0])) or []
    user.jobs, user.specs = [*user.jobs, *made], [*user.specs, *[analysis] * len(made)]


def excuses_failure(world: "World", job: Job, spec: JobSpec) -> bool:
    if isinstance(job.state.cause, TooFewCompleted):
        return sum(world.checker.jobs[name].outcome == "completed" for name in spec.needs) < (spec.needs_at_least or 0)
    has_lost_start = job.branch_point and world.stores.was_destroyed(job.branch_point.checkpoint.root)
    return isinstance(job.state.cause, DataDestroyed) and bool(has_lost_start)
