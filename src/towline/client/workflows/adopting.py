"""Enters the jobs in the ledger that its jobs have submitted, so that every command chooses among the whole chain."""

from towline.client.client import Client
from towline.client.workflows.ledger import Cursor, Entry, Ledger
from towline.client.workflows.restored import reopen
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus


def ids_in_row(id: str, member: int | None) -> dict[str, str]:
    task = "N/A" if member is None else str(member)
    return {"JobId": id if member is None else f"{id}_{member}", "ArrayJobId": id, "ArrayTaskId": task}


def adopt_submitted(client: Client, ledger: Ledger) -> list[Entry]:
    """Returns the new entries. They are saved before the cursor, so an interrupted call loses none."""
    if not (ids := ledger.ids()):
        return []
    jobs = _new_jobs(client, ledger, cursor := ledger.cursor(), ids)
    caller_ids = sorted({job.submitter for job in jobs}.intersection(ids))
    callers = {job.id: job for job in client.jobs(caller_ids, missing_ok=True)} if caller_ids else {}
    adopted = reopen(client, ledger, [*callers.values(), *jobs])
    with ledger.moving_cursor():
        for job in (job for job in jobs if job.submitter):
            known, caller = ledger.get(job.id), ledger.get(job.submitter)
            if caller and caller.id in callers and not caller.is_of(callers[caller.id]):
                continue
            if caller and not (known and (known.made_at or known.submitted_at) == job.submitted_at):
                adopted.append(_entry_for(job, caller, ledger))
                ledger.add(adopted[-1])
        if jobs and ledger.cursor() == cursor:
            ledger.save_cursor(Cursor(id=jobs[-1].id, made_at=jobs[-1].submitted_at))
    return adopted


def _new_jobs(client: Client, ledger: Ledger, cursor: Cursor | None, ids: list[JobId]) -> list[JobStatus]:
    """The cursor holds only while its job is there, since after a restore the ids below it may come again."""
    if cursor:
        jobs = client.jobs(after=str(int(cursor.id) - 1))
        if jobs and (jobs[0].id, jobs[0].submitted_at) == (cursor.id, cursor.made_at):
            return jobs[1:]
        return client.jobs(after=str(int(ids[0]) - 1))
    first = next((entry.id for entry in ledger.entries()), ids[-1])
    return client.jobs(after=str(int(first) - 1))


def _entry_for(job: JobStatus, caller: Entry, ledger: Ledger) -> Entry:
    row = caller.row | {"StdOut": "", "StdErr": "", "Command": "", "JobName": job.name, "NumTasks": str(job.ranks)}
    ahead_s = caller.made_at - caller.submitted_at if caller.made_at else 0.0  # the coordinator's clock, of the user's
    entry = Entry(id=job.id, row=row, directory=caller.directory, submitted_at=job.submitted_at - ahead_s)
    entry.made_at, entry.follows, entry.copied_at = job.submitted_at, [caller.id], caller.copied_at
    entry.reopened_ns = caller.reopened_ns
    entry.identities, entry.has_lost_directory = caller.identities, caller.has_lost_directory
    if call := job.call:
        row |= {"StdOut": call.output, "StdErr": call.error, "Command": call.command}
        if call.follows is not None:
            entry.follows = list(dict.fromkeys([caller.id, *call.follows]))
            entry.must_complete = [id for id, ending in call.follows.items() if ending == "ok"]
        elif before := ledger.get(str(int(job.id) - 1)):
            entry.follows, entry.must_complete = before.follows, before.must_complete
    row |= ids_in_row(job.alias, job.member)
    return entry
