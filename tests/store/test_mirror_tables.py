import sqlite3

from tests.store.steps import failure
from towline.protocol.mirror import MirrorMark, MirrorPage, ReadMirror, RefillMirror
from towline.store.fleet import Fleet


async def test_a_mirror_of_an_unknown_version_is_refused(site):
    server = site.closing(Fleet(site.network("coordinator", "a"))).servers("a")[0]
    await server.call(ReadMirror(), MirrorPage)
    site.kill("a", 0)
    db = sqlite3.connect(site.path("a", 0) / "mirror.sqlite", isolation_level=None)
    assert db.execute("UPDATE format SET version = 99").rowcount == 1
    db.close()
    await site.start("a", 0)
    assert "version 99" in str(await failure(server.call(ReadMirror(), MirrorPage)))


async def test_a_mirror_in_the_index_is_taken_over_and_then_outlives_the_index(site):
    site.kill("a", 0)
    db = sqlite3.connect(site.path("a", 0) / "index.sqlite", isolation_level=None)
    db.executescript(
        """CREATE TABLE mirror (key TEXT PRIMARY KEY, value BLOB NOT NULL);
        CREATE TABLE mirror_marks (name TEXT PRIMARY KEY, term INTEGER, revision INTEGER, pages INTEGER);
        INSERT INTO mirror VALUES ('job', x'01'); INSERT INTO mirror_marks VALUES ('whole', 3, 7, 0);"""
    )
    db.close()
    server = site.closing(Fleet(site.network("coordinator", "a"))).servers("a")[0]
    for _ in range(2):
        await site.start("a", 0)
        page = await server.call(ReadMirror(after=""), MirrorPage)
        assert page == MirrorPage(mark=MirrorMark(term=3, revision=7), records={"job": b"\1"})
        site.kill("a", 0)
        for file in site.path("a", 0).glob("index.sqlite*"):
            file.unlink()


async def test_a_mirror_whose_file_is_rubbish_starts_again_empty(site):
    (site.path("a", 0) / "mirror.sqlite").write_bytes(b"rubbish" * 1000)
    server = site.closing(Fleet(site.network("coordinator", "a"))).servers("a")[0]
    assert "mirror.sqlite" in str(await failure(server.call(ReadMirror(), MirrorPage)))
    assert await server.call(ReadMirror(), MirrorPage) == MirrorPage(mark=MirrorMark())
    await server.call(RefillMirror(mark=MirrorMark(term=1, revision=1), index=0, last=True, records={"job": b"1"}))
    assert (await server.call(ReadMirror(after=""), MirrorPage)).records == {"job": b"1"}
