"""Ranks that ask the same question about their software share one answer, if that cannot change."""

import pytest

from tests.support.mesh import until
from towline.pilot.software.followers import Followers


@pytest.mark.parametrize("is_kept", [True, False])
async def test_followers_share_only_an_answer_that_is_kept(is_kept):
    replies, decided = [], []
    followers = Followers(4, lambda *reply: replies.append(reply), decided.append)
    assert [followers.follows(key, asker) for asker, key in enumerate("aba")] == [False, False, True]
    if is_kept:
        followers.on_kept("a")
    followers.on_answered("a", "there")
    assert not replies and followers.follows("a", 3) == is_kept
    await until(lambda: replies or decided)
    assert (replies, decided) == (([(2, "there"), (3, "there")], []) if is_kept else ([], [2]))
    assert not followers.follows("c", 4) and followers.follows("b", 5)
