"""Delivering files whose content lies at another site."""

import pytest

from tests.store.test_delivery import Site
from towline.store.api import StoreError, digest_of, is_in_place
from towline.store.in_place import Piece
from towline.store.tree import Extent, File


def at_west(name):
    return Piece(digest_of(b"old"), 0, "west", b"/spin-up/" + name).address


@pytest.mark.parametrize("code", ["unreachable", "denied"])
async def test_a_source_that_cannot_be_read_holds_up_only_its_own_files(tmp_path, code):
    site, asked, is_away = Site(tmp_path), [], True

    async def get(chunk, plain=site.get):
        if not is_in_place(chunk):
            return await plain(chunk)
        if is_away:
            asked.append(chunk)
            raise StoreError("no answer", code)
        return b"old"

    site.get, names = get, [b"%d.nc" % year for year in range(1900, 1950)]
    files = [File(name, 0o640, 10**18, 3, [Extent(0, 3, at_west(name))]) for name in names]
    files.append(await site.file("new.nc", b"new"))
    result, offer = await site.deliver(files)
    assert site.arrived() == {"new.nc": b"new"} and list(offer) == [b"new.nc"]
    assert "1900.nc and 49 more files at a: no answer" in result.problem
    assert code != "unreachable" or len(asked) <= 8  # each of those takes a wait

    is_away = False
    result, _ = await site.deliver(files)
    assert not result.problem and site.arrived() == {"new.nc": b"new"} | {name.decode(): b"old" for name in names}
