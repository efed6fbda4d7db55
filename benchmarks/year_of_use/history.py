"""Makes the archived records of ended jobs from one that has really run. Running them all would take days.

Each has 20 checkpoints and 6 incarnations, with times, figures and nodes of its own, so that it compresses no better
than a real one. Its output is a manifest of its own, which is really stored at two of the first three sites.
"""

import itertools
import random
import time

import uvloop
from msgspec import msgpack
from msgspec.structs import replace

from tests.stub_ranks.rig import StubUser
from towline.coordinator.state.archive import Entry, Rows, page_records
from towline.coordinator.state.catalog import Label
from towline.coordinator.state.records import Copies, Job, Submission
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.storage.retention import counted_roots
from towline.coordinator.state.story import PAGE_LINES
from towline.host.home import Home
from towline.protocol import api
from towline.protocol.base import Incarnation
from towline.protocol.identity import Identity
from towline.protocol.jobs import CheckpointStatus, JobSpec, StoryLine
from towline.protocol.store import Hold
from towline.store.manifest import pack_digests

USERS, MEMBERS, CHECKPOINTS, INCARNATIONS = 50, 250, 20, 6
JOBS_PER_FILE = 8 * MEMBERS
FIRST = 2


def user_of(number):
    return f"user{(number - FIRST) // MEMBERS % USERS}"


def ended_job(template, number, output, submission):
    (job, spec, lines), name, draw = template, str(number), random.Random(number)
    of_kind, at = {line.kind: line for line in lines}, time.time() - 3e7 + 50 * number
    kinds = ["submitted", *["placed", "started"] * INCARNATIONS, *["checkpointed"] * CHECKPOINTS, lines[-1].kind]
    story = []
    for line in map(of_kind.get, kinds):
        figures = {key: round(draw.uniform(1, 1e3), 3) for key in line.figures}
        story.append(replace(line, at=(at := at + draw.uniform(1, 5000)), figures=figures))
    hosts = ([f"node{draw.randrange(2500):04}" for _ in range(8)] for _ in range(INCARNATIONS))
    job = replace(
        job,
        id=name,
        user=user_of(number),
        submission=submission,
        state=replace(job.state, output=output, at=at),
        incarnation=replace(job.incarnation, id=Incarnation(name, INCARNATIONS), closed=True),
        incarnations=[replace(job.incarnations[0], epoch=epoch, nodes=each) for epoch, each in enumerate(hosts, 1)],
        checkpoints=[CheckpointStatus(each + 1, each // 4 + 1, ["site0", "site1"]) for each in range(CHECKPOINTS)],
        story_lines=len(story),
    )
    cycle, member = divmod(number - FIRST, MEMBERS)
    spec = replace(spec, name=f"cycle{cycle}", member=member)
    pages = [msgpack.encode(story[start : start + PAGE_LINES]) for start in range(0, len(story), PAGE_LINES)]
    entry = Entry(Label.of(name, job.user, spec), "completed", pack_digests(counted_roots(job, spec)), True)
    return Rows(entry, msgpack.encode(job), msgpack.encode(spec), {f"{name}/{n}": page for n, page in enumerate(pages)})


async def store_outputs(home, numbers):
    user = StubUser(home, Identity("admin", "admin"))
    plan = await user.leader.call(api.BeginUpload(key="history"), api.UploadPlan)
    sites = [f"site{(numbers[0] // JOBS_PER_FILE + step) % 3}" for step in range(2)]
    for site in sites:
        writer = user.store.writer(site, Hold.of_upload(plan.hold))
        roots = [await writer.put_manifest(b"output of %d" % number) for number in numbers]
        await writer.sync()
    await user.close()
    return roots, sites


def write_seed(path, numbers):
    """The file is named after the first id that it leaves free."""
    template = msgpack.decode((path / "template").read_bytes(), type=tuple[Job, JobSpec, list[StoryLine]])
    roots, sites = uvloop.run(store_outputs(Home(path), numbers))
    records, outputs = {f"copies/{root}": msgpack.encode(Copies(sites=sites)) for root in roots}, iter(roots)
    for start in range(0, len(numbers), MEMBERS):
        array, key = numbers[start : start + MEMBERS], f"{numbers[start]:032x}"
        records[f"submission/{key}"] = msgpack.encode(Submission(jobs=list(map(str, array))))
        jobs = (ended_job(template, number, next(outputs), key) for number in array)
        while page := list(itertools.islice(jobs, SIZES.jobs_per_page)):
            records |= page_records(f"0-{page[0].entry.label.number}", page)
    (path / "seed" / str(numbers[-1] + 1)).write_bytes(msgpack.encode(records))
    return sum(len(key) + len(value) for key, value in records.items())
