"""A name that the model of a job's files lacks."""

import pytest

from towline.pilot.files.errors import Unseen
from towline.store.paged.names import ROOT


async def test_removing_a_name_that_was_made_unseen_gives_the_cause(job):
    await job.start(1)
    model = job.spaces[0]._replica.model
    with pytest.raises(Unseen, match=r"^\.lock was created without going through the C library"):
        model._unlink(model.inodes[ROOT].children[b"work"], b".lock", 0)
