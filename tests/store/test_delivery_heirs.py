"""What a job does at a destination with the files that it got from another job, and has not written."""

import pytest
from msgspec.structs import replace

from tests.store.test_delivery import site  # noqa: F401
from tests.store.test_delivery_meddling import deliver_and_drop, read
from towline.store.tree import History, Lineage, SubmitterPaths, Tree, Write

# ruff: noqa: F811


@pytest.mark.parametrize("moves_first", [False, True])
@pytest.mark.parametrize("moves_second", [False, True])
@pytest.mark.parametrize("is_rerun", [False, True])
async def test_an_old_version_neither_arrives_again_nor_waits(site, moves_first, moves_second, is_rerun):
    old, new = await site.file("a.nc", b"year 1"), await site.file("a.nc", b"years 1 and 2")
    later = {"job": "2"} if is_rerun else {"owner": "leg", "given": [old]}
    for file, options, moves in ((old, {}, moves_first), (new, later, moves_second)):
        await site.deliver([file], closes=True, **options)
        if moves:
            (site.there / "a.nc").unlink()
    result, _ = await site.deliver([old], owner="plot", given=[old])
    assert (result.problem, result.written_files) == (None, 0)


async def test_a_given_file_that_only_looks_like_a_delivered_one_arrives(site):
    await site.deliver([winter := await site.file("a.nc", b"winter")], closes=True)
    (site.there / "a.nc").unlink()
    summer = replace(await site.file("a.nc", b"summer"), mtime_ns=winter.mtime_ns)
    await site.deliver([summer], owner="leg", given=[summer])
    assert site.arrived() == {"a.nc": b"summer"}


async def test_a_dropped_file_that_the_user_has_replaced_stops_no_later_leg(site):
    old = await deliver_and_drop(site, "a.nc", b"year 1", closes=True)
    (site.there / "a.nc").write_bytes(b"y1")
    assert (await site.deliver([old], owner="leg", given=[old]))[0].problem is None
    assert site.arrived() == {"a.nc": b"y1"}


@pytest.mark.parametrize("user", ["ann", "bob"])
@pytest.mark.parametrize("rounds_before", [0, 1])
async def test_a_later_legs_mode_reaches_only_its_own_users_file(site, user, rounds_before):
    old = await deliver_and_drop(site, "a.nc", b"year 1", closes=True)
    for file in [old] * rounds_before + [replace(old, mode=0o400)]:
        await site.deliver([file], owner="leg", given=[old], user=user)
    assert (site.there / "a.nc").stat().st_mode & 0o777 == (0o400 if user == "ann" else old.mode)


@pytest.mark.parametrize("obstacle", ["", "edited", "unrelated", "older", "others"])
async def test_a_leg_makes_anew_only_a_file_that_its_own_chain_has_delivered_and_removed(site, obstacle):
    old = await deliver_and_drop(site, "a.nc", b"first", closes=True, user="bob" if obstacle == "others" else "ann")
    if obstacle == "edited":
        (site.there / "a.nc").write_bytes(b"yours")
    inputs = Tree([await site.file("leg", b"2")], SubmitterPaths(b"/in", b"/in"), given=[0])
    inputs.had, inputs.lineage = [2] if obstacle == "unrelated" else [1, 2], Lineage(2**62 * (obstacle == "older"))
    inputs.history = {b"/in/a.nc": History(None, [Write(2, 1, is_removal=True)], 1)}
    await site.deliver([await site.file("a.nc", b"again")], owner="leg", job="3", given=inputs)
    assert (site.arrived() == {"a.nc": b"again"}) == (not obstacle)
    assert obstacle == "edited" or await read(site, old) == b"first"
