"""The rules for how far a job's files have been delivered. `../deliveries.py` has the steps."""

from msgspec.structs import replace

from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.change import Change


def note_round(change: Change, event: events.FilesDelivered) -> None:
    job, before = change.job, change.job.delivery
    job.delivery = replace(before, root=event.root, problem=event.problem)
    if event.files:
        text = f"{event.files:,} file{'s' * (event.files > 1)} of {event.size_bytes / 1e6:,.1f} MB"
        change.narrate("delivered", text, {"files": event.files, "size_bytes": event.size_bytes})
    if event.problem and not before.problem:
        change.narrate("not delivered", event.problem)
    if job.delivery == before and not event.files:
        change.ignore()


def show_end(change: Change, event: events.DeliveryOver) -> None:
    job = change.job
    if not (job.awaits_delivery(change.spec) or job.delivery.awaits_clearing):
        return change.ignore()
    if job.delivery.stage != "given up":
        job.delivery = replace(job.delivery, stage="shown")
    job.delivery = replace(job.delivery, awaits_clearing=event.awaits_clearing)


def give_up(change: Change, _: events.DeliveryGivenUp) -> None:
    """A delivery goes on until its last files meet a problem. The wish is kept, since only then is the job held up."""
    job, record = change.job, change.job.delivery
    has_failed = job.outcome and record.problem and (job.outcome != "completed" or record.root == job.output)
    if has_failed and record.stage != "given up":
        job.delivery = replace(record, stage="given up", awaits_clearing=job.outcome == "completed")
        change.narrate("not delivered", "the delivery has been given up")
    elif change.spec.deliveries and record.stage == "open" and not record.is_cancelled:
        job.delivery = replace(record, is_cancelled=True)
    else:
        change.ignore()
