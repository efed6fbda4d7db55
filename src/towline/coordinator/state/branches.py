"""Jobs that go on from another job's checkpoint, with changed files. journal/branches.md gives the reasons.

- That checkpoint is the branch's start, as inputs are another job's. The branch's own record names it until the branch
  is removed, so nothing that becomes of the parent matters.
- The changed files are a put that is tied to it. The lead fails a branch that never reads them.
- A branch shares no destination with its parent or its siblings, and their scripts' later legs do not see each other.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from towline.coordinator.state.admission import sites_left
from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.inherited_deliveries import inherited_by
from towline.coordinator.state.machine.events import Branched
from towline.coordinator.state.records import BranchPoint, Checkpoint, Job
from towline.coordinator.state.tied_events import puts_tied_to
from towline.protocol import api
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import WRITABLE_VARIABLE, Branching, JobSpec
from towline.protocol.user_events import UserEvent


def removed_parent(context: Context, made: Sequence[JobId], parent: JobId) -> JobSpec | None:
    """What those branches have of their parent's spec, if that job has been removed."""
    tables = context.tables
    spec = next((tables.specs[each] for each in made if each in tables.jobs), None)
    if parent in tables.jobs or not (spec and spec.branchings and spec.branchings[-1].parent == parent):
        return None
    return replace(spec, branchings=spec.branchings[:-1], deliveries=[])


def specs_for(context: Context, parent: JobId, own: JobSpec, request: api.Branch, submission: str) -> list[JobSpec]:
    if own.env.get(WRITABLE_VARIABLE):
        raise Refusal(
            f"job {parent} writes in place below {WRITABLE_VARIABLE}, where its branches would overwrite its files."
            " Submit the spin-up with --writes instead"
        )
    common = replace(own, name=request.name, members_at_once=request.members_at_once, replaces_deliveries_of=[])
    common.queue = own.queue and replace(own.queue, alias="", array_id="", in_turn=False, chain=None)
    common.sites = sites_left(own.sites, context.deployment)
    specs, users = [], {(each.site, each.directory): f"job {parent}" for each in own.deliveries}
    for index, member in enumerate(request.members):
        for site, directory in {(each.site, each.directory) for each in member.deliveries}:
            if other := users.get((site, directory)):
                raise Refusal(
                    f"{other} delivers to {directory[:300]} too, and under the same names. Give each member a"
                    " directory of its own, with {member}"
                )
            users[site, directory] = f"member {member.number}"
        line = [*own.branchings, Branching(parent=parent, name=f"{submission} {index}", files=member.files)]
        specs.append(replace(common, member=member.number, deliveries=member.deliveries, branchings=line))
        specs[-1].made = member.made or own.made
        specs[-1].inherited_deliveries = inherited_by(specs[-1], [own])
    return specs


def starts_for(context: Context, parent: Job, request: api.Branch, specs: Sequence[JobSpec]) -> list[Branched]:
    point, starts = _point_of(context, parent, request), []
    inherited = puts_tied_to(parent, [point.checkpoint.number])
    for member, spec in zip(request.members, specs, strict=True):
        own = UserEvent(key=spec.branchings[-1].name, what=member.what, sent_at=context.unix_s, state="tied")
        own.files, own.checkpoint, own.must_be_read = member.files, point.checkpoint.number, True
        starts.append(Branched(point, parent, [*inherited, own] if member.files else inherited))
    return starts


def _point_of(context: Context, parent: Job, request: api.Branch) -> BranchPoint:
    """The parent may have gone on while the client checked the files, but then the client's pin has kept the root."""
    pin = context.tables.pins.get(request.root)
    number = parent.number_of(request.root) or (pin.checkpoint if pin else 0)
    if (status := next((each for each in parent.checkpoints if each.number == number), None)) is None:
        raise Refusal(f"that checkpoint of job {parent.id} has been replaced by newer ones", "gone")
    checkpoint = Checkpoint(number=number, root=request.root)
    member = parent.branch_point.member if parent.branch_point else context.tables.specs[parent.id].member
    return BranchPoint(checkpoint=checkpoint, status=status, progress_s=parent.progress_s, member=member)


def start_again(job: Job) -> Branched | None:
    """For a rerun from the start. From its inputs, a branch would repeat the spin-up and miss its changed files."""
    point = job.branch_point
    return Branched(point, job, puts_tied_to(job, [point.checkpoint.number])) if point else None
