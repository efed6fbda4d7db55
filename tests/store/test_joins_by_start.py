"""Taking a little of a large output looks only along the pattern's fixed start, and gives what a whole walk would."""

import pytest

from towline.chains import tree_join
from towline.chains.tree_join import Join, Output
from towline.store.tree import Directory, File, Symlink, Tree
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Namespace
from towline.store.tree_patterns import Patterns


def folder(name, *files):
    return [Directory(name), *(File(name + b"/" + file) for file in files)]


async def joined(pattern):
    members = [entry for number in range(50) for entry in folder(b"r%d" % number, b"a", b"b")]
    output = Output(Namespace(Tree([*members, Symlink(b"last", b"r7")])), Tree(folder(b"r7", b"stale")))
    join = Join(Tree(folder(b"r7", b"stale")))
    join.add("job 1", output, pattern, ".")
    await join.compare(StoredContent([]))
    return join.tree()


@pytest.mark.parametrize("pattern", ["r7/*", "./r7/a", "r7/", "r7", "last/*", "r[17]/b", "r7/**/a", "a", "."])
async def test_the_result_is_that_of_a_whole_walk(pattern, monkeypatch):
    pruned = await joined(pattern)
    monkeypatch.setattr(tree_join, "fixed_start", lambda _: [])
    assert pruned == await joined(pattern)


async def test_other_members_files_are_not_looked_at(monkeypatch):
    looked_at, choose = set(), Patterns.choose
    monkeypatch.setattr(Patterns, "choose", lambda self, path: looked_at.add(path) or choose(self, path))
    assert [entry.path for entry in (await joined("r7/*")).entries] == [b"r7", b"r7/a", b"r7/b"]
    assert looked_at == {b"r7", b"r7/a", b"r7/b", b"r7/stale"}
