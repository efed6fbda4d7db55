"""Records can still be committed on a disk that somebody else has filled, so that `remove` can make room."""

import pytest

from tests.store.steps import failure
from towline.coordinator.control.api import Deposed
from towline.coordinator.control.sqlite import SqliteStore
from towline.protocol.mirror import MirrorMark, UpdateMirror
from towline.store.server import mirror
from towline.store.server.index import Index


def filled_now(database):
    """Returns what lets a connection's database grow only by as much as the files beside it have shrunk since."""

    def others_bytes():
        return sum(each.stat().st_size for each in database.parent.iterdir() if ".sqlite" not in each.name)

    before_bytes = others_bytes()
    return lambda db: db.execute(f"PRAGMA max_page_count = {10 + (before_bytes - others_bytes()) // 4096}")


async def test_a_mirror(tmp_path, monkeypatch):
    file = mirror.MirrorFile(index := Index(tmp_path / "index.sqlite", lambda: None))

    def update(revision, size_bytes):
        mark = MirrorMark(term=1, revision=revision)
        return file.answer(UpdateMirror(base=revision - 1, mark=mark, changes={str(revision): bytes(size_bytes)}))

    assert await update(1, 10)
    limit, answer = filled_now(tmp_path / "mirror.sqlite"), mirror._answer
    monkeypatch.setattr(mirror, "_answer", lambda db, request: limit(db) and answer(db, request))
    assert await update(2, 1 << 20)
    assert (await failure(update(3, 8 << 20))).code == "full"
    await file.close()
    await index.close()


async def test_a_lone_coordinators_own_file(tmp_path):
    await (store := SqliteStore(tmp_path)).campaign()
    limit = filled_now(tmp_path / "control.sqlite")

    def write(size_bytes):
        sql = "INSERT INTO records VALUES (?, zeroblob(?))"
        return store.transact(lambda db: limit(db) and db.execute(sql, (str(size_bytes), size_bytes)).rowcount)

    assert await write(1 << 20)
    with pytest.raises(Deposed, match="full"):
        await write(8 << 20)
    await store.close()
