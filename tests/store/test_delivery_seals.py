"""No job destroys a delivered version that another job can still name, or replaces what is not its user's."""

import itertools
import os
import random
import shutil
from dataclasses import dataclass, field

import msgspec
import pytest

from tests.store.test_delivery import dropped, failing_from, site  # noqa: F401
from tests.store.test_delivery_meddling import deliver_and_drop, read
from towline.protocol.delivery import Unlisted
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.protocol.steps import spans_of
from towline.store.in_place import PIECE_BYTES
from towline.store.server.checked_batches import framed, read_batches
from towline.store.server.delivery.copies import hashed_name
from towline.store.tree import Directory, SubmitterPaths, Tree, put_tree

# ruff: noqa: F811


def sealed_pieces(site):
    return [path.read_bytes() for path in site.there.glob(".towline-delivery/earlier-jobs/pieces/*")]


@pytest.mark.parametrize("later", [{"job": "2"}, {"seals": 1}])
@pytest.mark.parametrize("has_completed", [False, True])
async def test_only_the_version_from_before_a_rerun_or_a_loan_is_kept(site, later, has_completed):
    old = await deliver_and_drop(site, "a.nc", b"first", closes=has_completed)
    await site.deliver([msgspec.structs.replace(old, mode=0o600)], **later)
    for data in (b"second", b"third"):
        await site.deliver([await site.file("a.nc", data)], **later)
    assert site.arrived() == {"a.nc": b"third"} and [await read(site, old)] == sealed_pieces(site) == [b"first"]


async def test_a_sealed_piece_is_kept_even_if_later_versions_had_it_too(site):
    old = await deliver_and_drop(site, "a.nc", data := random.randbytes(PIECE_BYTES + 9))
    await site.deliver([await site.file("a.nc", b"more", len(data), old.extents)], job="2")
    assert sealed_pieces(site) == [data[-9:]]
    await site.deliver([await site.file("a.nc", b"anew")], job="2")
    assert await read(site, old) == data


@pytest.mark.parametrize("calls", range(12))
async def test_a_rerun_leaves_the_pieces_that_the_first_try_had_set_aside(site, calls):
    old = await deliver_and_drop(site, "a.nc", b"first")
    await site.deliver([await site.file("a.nc", b"second")], [old], closes=True)
    with failing_from(calls, RuntimeError("killed")):
        await site.deliver([], job="2")
    await site.deliver([], job="2")
    assert await read(site, old) == b"first"


async def test_a_try_that_a_later_one_has_overtaken_replaces_nothing(site):
    await site.deliver([file := await site.file("a.nc", b"later")], job="3")
    with pytest.raises(OSError, match="a later rerun"):
        await site.deliver([file], job="2")
    await site.deliver([file], job="3", closes=True)
    assert (await site.deliver([file], job="2"))[0].problem is None
    assert "in the way" in (await site.deliver([await site.file("a.nc", b"other")], job="2"))[0].problem


async def test_a_completed_job_that_runs_again_after_a_restore_replaces_its_own_file(site):
    for data in (b"first", b"second"):
        await site.deliver([await site.file("a.nc", data)], closes=True)
    assert site.arrived() == {"a.nc": b"second"}


@pytest.mark.parametrize("order", [1, -1])
async def test_a_file_is_shared_between_destinations_that_lie_inside_each_other(site, order):
    async def deliver(there, folder, data):
        entries = [Directory(b"d"), await site.file(folder + "a.nc", data)]
        return (await site.deliver(entries, owner=there.name, there=there))[0].problem

    first, second = [(site.there, "d/"), (site.there / "d", "")][::order]
    assert not await deliver(*first, b"grid") and not await deliver(*second, b"grid")
    assert "in the way" in await deliver(*first, b"other")


@pytest.mark.parametrize("data", [b"header", b"year 1"])
async def test_a_mark_does_not_outlive_its_file(site, data):
    for owner in ("one", "two"):
        await site.deliver([await site.file("a.nc", b"header")], owner=owner)
    (site.there / "a.nc").unlink()
    for each in (data, b"year 2"):
        assert (await site.deliver([await site.file("a.nc", each)], owner="three"))[0].problem is None


async def test_an_equal_file_that_another_job_has_written_since_stays_readable(site):
    await site.deliver([await site.file("a.nc", b"same")])
    (site.there / "a.nc").unlink()
    others = await deliver_and_drop(site, "a.nc", b"same", owner="two")
    await site.deliver([await site.file("a.nc", b"changed")])
    assert await read(site, others) == b"same"


@pytest.mark.parametrize(
    ("writer", "options", "is_replaced"),
    [
        ("ann", {}, True),
        ("bob", {}, False),
        ("bob", {"follows_unlisted": True}, False),
        (None, {}, False),
        (None, {"follows_unlisted": True}, True),
    ],
)
async def test_among_several_users_an_heir_replaces_only_what_its_user_delivered(site, writer, options, is_replaced):
    old, new = await site.file("a.nc", b"stock"), await site.file("a.nc", b"changed")
    if writer:
        await site.deliver([old], user=writer, closes=True)
    else:
        site.there.mkdir(), (site.there / "a.nc").write_bytes(b"stock")
    await site.deliver([new], owner="heir", given=[old], has_other_users=True, **options)
    assert site.arrived() == {"a.nc": b"changed" if is_replaced else b"stock"}


async def test_a_user_cannot_replace_a_file_that_anothers_job_counts_as_delivered(site):
    old, new = await site.file("a.nc", b"stock"), await site.file("a.nc", b"changed")
    await site.deliver([old], user="bob"), await site.deliver([old], owner="anns", given=[old])
    for owner in ("one", "heir"):
        await site.deliver([new], owner=owner, user="bob", given=[old], has_other_users=True)
    assert site.arrived() == {"a.nc": b"stock"}


@pytest.mark.parametrize(("was_delivered", "folder"), [(True, "there"), (False, "there"), (True, "copy")])
async def test_an_ordinary_input_is_replaced_only_where_it_was_delivered_and_submitted_from(
    site, was_delivered, folder
):
    old = await site.file("a.nc", b"one")
    site.there.mkdir()
    await site.deliver([old], closes=True) if was_delivered else (site.there / "a.nc").write_bytes(b"one")
    inputs = Tree([old], SubmitterPaths(bytes(site.root / folder), bytes(site.root / folder)))
    await site.deliver([await site.file("a.nc", b"two")], owner="next", given=inputs)
    assert site.arrived() == {"a.nc": b"two" if was_delivered and folder == "there" else b"one"}


@pytest.mark.parametrize("taker", ["follower", "rerun", "stranger"])
@pytest.mark.parametrize("history", ["made", "only had", "edited since", "copied over"])
async def test_an_output_stands_in_for_a_ledger_that_an_earlier_release_has_deleted(site, history, taker):
    old = await deliver_and_drop(site, "a.nc", b"one")
    shutil.rmtree(site.there / ".towline-delivery")
    snapshot = Snapshot(version=SNAPSHOT_VERSION, files=await put_tree(site, Tree([old])), output=[])
    output = Stored(root=await site.put_manifest(msgspec.msgpack.encode(snapshot)), sites=[])
    inputs = Stored(root=await put_tree(site, Tree([old] * (history == "only had"))), sites=[])
    (site.there / "a.nc").write_bytes(lying := b"own" if history == "edited since" else b"one")
    os.utime(site.there / "a.nc", ns=(0, old.mtime_ns + 10**9 * (history == "copied over")))
    given = Tree([await site.file("a.nc", lying)] * (taker == "follower"), SubmitterPaths(*[bytes(site.there)] * 2))
    unlisted = [Unlisted(output=output, inputs=inputs, is_repeated=taker == "rerun")]
    await site.deliver([await site.file("a.nc", b"two")], job="2", given=given, unlisted=unlisted)
    is_replaced = history == "made" and taker != "stranger"
    assert site.arrived() == {"a.nc": b"two" if is_replaced else lying}
    assert not is_replaced or await read(site, old) == b"one"


async def test_a_job_that_took_other_files_replaces_a_delivered_input_but_no_master_copy(site):
    names = "delivered.nc", "master.nc", "taken.nc"
    inputs = Tree([await site.file(name, b"one") for name in names], given=[2])
    await site.deliver(inputs.entries[:1], closes=True)
    (site.there / "master.nc").write_bytes(b"one"), (site.there / "taken.nc").write_bytes(b"one")
    await site.deliver([await site.file(name, b"two") for name in names], owner="next", given=inputs)
    assert site.arrived() == {"delivered.nc": b"two", "master.nc": b"one", "taken.nc": b"two"}


@pytest.mark.parametrize("taken", [[], [1]])
@pytest.mark.parametrize("was_delivered", [False, True])
async def test_a_later_leg_does_not_replace_a_master_copy_that_the_first_found_equal(site, was_delivered, taken):
    old = await site.file("a.nc", b"one")
    site.there.mkdir()
    await site.deliver([old], closes=True) if was_delivered else (site.there / "a.nc").write_bytes(b"one")
    await site.deliver([old], owner="leg1", given=Tree([old, await site.file("b", b"b")], given=taken), closes=True)
    await site.deliver([old], owner="leg2", given=[old], closes=True)
    await site.deliver([await site.file("a.nc", b"two")], owner="leg3", given=[old])
    assert site.arrived() == {"a.nc": b"two" if was_delivered else b"one"}


@pytest.mark.parametrize("gap_ns", [0, 10**9])
async def test_a_chain_goes_on_when_a_version_returns_with_its_size_and_time(site, gap_ns):
    winter, summer = await site.file("a.nc", b"winter"), await site.file("a.nc", b"summer")
    summer.mtime_ns = winter.mtime_ns + gap_ns
    await site.deliver([winter], closes=True)
    for leg, (old, new) in enumerate(itertools.pairwise([winter, summer] * 3)):
        result, _ = await site.deliver([new], owner=f"leg{leg}", given=[old], closes=True)
        assert (result.problem, result.written_files) == (None, 1)
    assert (await site.deliver([winter], owner="plots", given=[winter]))[0].problem is None
    assert site.arrived() == {"a.nc": b"summer"}


def write_ledger_of_version_1(site):
    """It had one entry for each version, which was made before the draft got its name."""
    folder = (site.there / ".towline-delivery/one.a").rename(site.there / ".towline-delivery/one")
    with (folder / "ledger").open("rb") as file:
        entries = [each for data in read_batches(file) for each in msgspec.msgpack.decode(data)["entries"]]
    stamps, old = {}, []
    for path, stamp, *rest in (each[:6] for each in entries if "named" in each):
        old.append([path, stamp, *rest, stamps.get(path), b""])
        stamps[path] = stamp
    (folder / "ledger").write_bytes(framed(msgspec.msgpack.encode({"version": 1, "job": 1, "entries": old})))
    return {each[0].decode(): folder / "drafts" / hashed_name(each[0], each[4][0]).decode() for each in old}


async def test_a_ledger_of_version_1_goes_on_from_a_crash_between_its_entries_and_their_names(site):
    files = [await site.file(f"{name}.nc", b"first") for name in ("archived", "shared", "replaced")]
    await site.deliver(files)
    files[2:] = await site.file("replaced.nc", b"second"), await site.file("new.nc", b"new")
    await site.deliver(files)
    drafts = write_ledger_of_version_1(site)
    for name in ("replaced.nc", "new.nc"):
        (site.there / name).rename(drafts[name])
    (site.there / "replaced.nc").write_bytes(b"first"), (site.there / "archived.nc").unlink()
    (
        (marks := site.there / ".towline-delivery/shared").mkdir(),
        (marks / hashed_name(b"shared.nc", b"").decode()).touch(),
    )
    result, offer = await site.deliver(files)
    assert len(offer) == 4 and site.arrived() == {"shared.nc": b"first", "replaced.nc": b"second", "new.nc": b"new"}
    result, offer = await site.deliver([await site.file("shared.nc", b"second")])
    assert "in the way" in result.problem


@dataclass
class Try:
    id: int
    owner: str
    folder: str  # below the site's destination
    roots: list  # the newest first. Each has a file and its content by path
    given: dict = field(default_factory=dict)
    seals: int = 0
    has_ended: bool = False


def entries_of(root):
    return [Directory(b"d"), *(file for _, (file, _) in sorted(root.items()))]


async def work_and_deliver(site, job, draw):
    root, (path, other) = dict(job.roots[0]), draw.sample(["a.nc", "b.nc", "d/a.nc", "aside"], 2)
    data, deed = b"%d" % draw.randrange(4), draw.choice(["write", "write", "append", "rename"])
    if deed == "write" or path not in root:
        root[path] = await site.file(path, data), data
    elif deed == "append":
        root[path] = await site.file(path, data, len(root[path][1]), root[path][0].extents), root[path][1] + data
    else:
        root[other] = msgspec.structs.replace(root[path][0], path=other.encode()), root.pop(path)[1]
    job.roots, job.has_ended = [root, job.roots[0]], draw.random() < 0.25
    options = {"owner": job.owner, "job": str(job.id), "seals": job.seals, "there": site.there / job.folder}
    options |= {"given": entries_of(job.given), "closes": job.has_ended and draw.random() < 0.5}
    _, offer = await site.deliver(*map(entries_of, job.roots), **options)
    for path in map(bytes.decode, offer):
        root[path] = dropped(root[path][0], offer), root[path][1]


@pytest.mark.parametrize("seed", range(20))
async def test_every_root_of_every_job_reads_as_it_first_did(site, seed):
    """A removal changes nothing at a destination, so all jobs stay."""
    draw, ids, jobs = random.Random(seed), itertools.count(1), []
    for _ in range(60):
        running, id, folder = [job for job in jobs if not job.has_ended], next(ids), draw.choice(["", "", "d"])
        if running and draw.random() < 0.8:
            await work_and_deliver(site, draw.choice(running), draw)
        elif not jobs or draw.random() < 0.2:
            jobs.append(Try(id, f"new{id}", folder, [{}]))
        elif not (job := draw.choice(jobs)).has_ended:
            job.seals += 1
            jobs.append(Try(id, f"branch{id}", f"branch{id}", [draw.choice(job.roots)]))
        elif draw.random() < 0.4 or any(each.owner == job.owner for each in running):
            jobs.append(Try(id, f"follower{id}", folder, job.roots[:1], job.roots[0]))
        else:
            jobs.append(Try(id, job.owner, job.folder, [draw.choice([job.given, *job.roots])], job.given))
        for file, data in (each for job in jobs for root in job.roots for each in root.values()):
            assert await read(site, file) == data


@pytest.mark.parametrize(("later_jobs", "user", "due"), [(2, "ann", "c"), (3, "ann", "abc"), (2, "bob", "abc")])
async def test_a_late_delivery_brings_nothing_that_a_later_job_has_delivered(site, later_jobs, user, due):
    files = [await site.file(f"{name}.nc", b"January") for name in "abc"]
    newer = [await site.file("a.nc", b"January February"), files[1]]
    await site.deliver(newer, owner="two", job="2", user=user, closes=True)
    for name in site.arrived():
        (site.there / name).unlink()
    result, _ = await site.deliver(files, later_jobs=later_jobs)
    assert sorted(site.arrived()) == [f"{name}.nc" for name in due]
    assert ("a.nc at a: Job 2 has delivered a later version" in (result.problem or "")) == (due == "c")


async def test_a_restored_try_puts_back_what_a_lost_rerun_has_replaced(site):
    old = await deliver_and_drop(site, "a.nc", b"whole")
    await site.deliver([await site.file("a.nc", b"half")], job="3")
    with pytest.raises(OSError, match="a later rerun"):
        await site.deliver([old], lost_tries=[2])
    assert (await site.deliver([old, await site.file("b.nc", b"next")], lost_tries=[3]))[0].problem is None
    assert site.arrived() == {"a.nc": b"whole", "b.nc": b"next"}


@pytest.mark.parametrize("goes_on", [False, True])
async def test_a_file_that_was_moved_away_comes_again_only_if_the_rerun_begins_anew(site, goes_on):
    await site.deliver([file := await site.file("a.nc", b"january")])
    (site.there / "a.nc").unlink()
    assert not (await site.deliver([file], job="2", goes_on=goes_on))[0].problem
    assert site.arrived() == ({} if goes_on else {"a.nc": b"january"})


@pytest.mark.parametrize(("first", "is_edited"), [(2, False), (2, True), (3, False)])
async def test_a_chains_rerun_replaces_only_what_that_chain_has_left(site, first, is_edited):
    await site.deliver([await site.file("a.nc", b"leg 2")], owner="two", job="2")
    if is_edited:
        (site.there / "a.nc").write_bytes(b"yours")
    await site.deliver([await site.file("a.nc", b"again")], job="4", replaces=[(first, 3)])
    assert (site.arrived() == {"a.nc": b"again"}) == (first == 2 and not is_edited)


async def test_a_chains_rerun_spares_the_job_whose_id_follows_the_chains(site):
    await site.deliver([await site.file("a.nc", b"another job's")], owner="three", job="3")
    await site.deliver([await site.file("a.nc", b"again")], job="4", replaces=spans_of([1, 2]))
    assert site.arrived() == {"a.nc": b"another job's"}
