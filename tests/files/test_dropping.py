"""Which delivered files a node agrees to drop."""

import pytest

from towline.protocol.delivery import DeliveredFile, FindDroppable


@pytest.mark.parametrize("change", ["true", "ln -sfn ../b d/latest", "rm d/latest", "mv d x; mv e d"])
async def test_a_file_stays_once_the_link_by_which_it_was_delivered_has_changed(job, change):
    (node,) = await job.start(1)
    await node.shell("echo a > a; echo b > b; mkdir d e; ln -s ../a d/latest; ln -s ../b e/latest")
    dropping = job.spaces[0].dropping
    await dropping.answer(FindDroppable(files=[], unchanged_since_ns=0))
    delivered = DeliveredFile(path=b"a", size_bytes=2, links=[b"d/latest"])
    request = FindDroppable(files=[delivered], unchanged_since_ns=dropping.latest_ns)
    await node.shell(change)
    assert (await dropping.answer(request)).indexes == ([0] if change == "true" else [])
