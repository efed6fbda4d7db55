import sqlite3

from tests.store.steps import failure
from towline.protocol.mirror import MirrorPage, ReadMirror
from towline.store.fleet import Fleet


async def test_a_mirror_of_an_unknown_version_is_refused(site):
    server = site.closing(Fleet(site.network("coordinator", "a"))).servers("a")[0]
    await server.call(ReadMirror(), MirrorPage)
    site.kill("a", 0)
    db = sqlite3.connect(site.path("a", 0) / "index.sqlite", isolation_level=None)
    assert db.execute("UPDATE facts SET value = 99 WHERE key = 'mirror_version'").rowcount == 1
    db.close()
    await site.start("a", 0)
    assert "version 99" in str(await failure(server.call(ReadMirror(), MirrorPage)))
