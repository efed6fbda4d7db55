"""Members that start together on a node fetch each file of their software once."""

import asyncio

import pytest

from tests.support.rig import Rig
from towline.pilot.software.bundles import BundleFiles, unpack_bundle
from towline.store.api import StoreError

NAME = "root/opt/tool"


class HeldReader:
    def __init__(self, reader):
        self._reader, self.gets = reader, 0
        self.was_asked, self.outcome = asyncio.Event(), asyncio.Future()

    async def get(self, digest):
        self.gets += 1
        self.was_asked.set()
        await self.outcome
        return await self._reader.get(digest)


@pytest.mark.parametrize("first_member", ["fetches", "fails", "ends"])
async def test_one_member_fetches_for_all_and_the_next_takes_over(tmp_path, first_member):
    (tool := tmp_path / "software" / NAME).parent.mkdir(parents=True)
    tool.write_text("code")
    (tmp_path / "rig").mkdir()
    async with Rig(tmp_path / "rig") as rig:
        tree, reader = (await rig.spec(1, "true", inputs=tmp_path / "software")).inputs, rig.store.reader(["a"])
        bundle = await unpack_bundle(tree, reader, tmp_path / "cache")
        (bundle / NAME).unlink()  # a bundle with no record of its software is unpacked whole
        firsts, others = HeldReader(reader), HeldReader(reader)
        others.outcome.set_result(None)
        members = [BundleFiles(bundle, each) for each in (firsts, others, others, others)]
        first, *rest = (asyncio.create_task(member.bring(NAME)) for member in members)
        await firsts.was_asked.wait()
        if first_member == "fetches":
            firsts.outcome.set_result(None)
        elif first_member == "fails":
            firsts.outcome.set_exception(StoreError("no server answers"))
        else:
            await members[0].close()
        await asyncio.gather(*rest)
        [error] = await asyncio.gather(first, return_exceptions=True)
        assert (error is None) == (first_member == "fetches")
        assert (firsts.gets, others.gets) == (1, first_member != "fetches")
        assert (bundle / NAME).read_text() == "code"
        for member in members:
            assert await member.find_lost() is None
            await member.close()
