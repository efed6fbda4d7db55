"""Link counts, times, locks and removed directories are what a local disk would give, on all nodes and after a move."""

import asyncio
import errno
import os
import time

import pytest

from tests.files.nodes import Puppet
from towline.protocol.software import SECRET_PATH

FIELDS = "atime", "mtime", "ctime", "btime"
SURVEY = "stat -c '%.9X %.9Y %.9Z %.9W %h' . d d/f e other link"
SETUP = "mkdir d e; echo one > d/f; echo two > other; ln -s other link"


@pytest.fixture
def tmp_path(tmp_path):
    """Another test's submission lists the folders near its own, which moves their access times. It skips secrets."""
    (hidden := tmp_path / "keyrings").mkdir()
    assert SECRET_PATH.search(str(hidden))
    return hidden


def times(survey):
    rows = dict(zip([".", "d", "d/f", "e", "other", "link"], map(str.split, survey.splitlines()), strict=True))
    return {(name, field): value for name, row in rows.items() for field, value in zip(FIELDS, row, strict=False)}


async def plain_process(job, tmp_path):
    (tmp_path / "plain").mkdir()
    job.puppets.append(plain := await Puppet.start(tmp_path / "plain"))
    return plain


@pytest.mark.parametrize(
    "change",
    [
        "echo more >> d/f",
        "echo a >> d/f; echo b >> d/f; echo c >> d/f",
        "truncate -s 1 d/f",
        "chmod 600 d/f",
        "chmod 700 d",
        "touch d/f",
        "touch -a -d @1000 d/f",
        "touch -m -d @1000.5 d/f",
        "touch -d 1960-01-01T00:00:00.25 d/f",
        "touch -d @1000 d; touch e",
        "touch -h -d @1000 link",
        "touch -d @4000000000 d; touch d/new",
        "cp -p other d/new",
        "mkdir d/sub",
        "ln other d/hard",
        "ln -s other d/soft",
        "ln other d/hard; rm d/hard",
        "mv other d/g; mv d/g other",
        "mv d/f e/f; mv e/f d/f",
        "mv e d/e; mv d/e e",
    ],
)
async def test_a_change_moves_the_times_that_it_would_on_a_local_disk(job, tmp_path, change):
    async def moved(writer, reader):
        await writer.shell(SETUP)
        before = times(await reader.shell(SURVEY))
        await asyncio.sleep(0.03)
        await writer.shell(change)
        after = times(await reader.shell(SURVEY))
        recent = {key for key, value in after.items() if abs(float(value) - time.time()) < 1000}
        changed = {key: key in recent or after[key] for key in after if after[key] != before[key]}
        return {key: value for key, value in changed.items() if key[1] != "atime" or "touch" in change}

    (a, b), plain = await job.start(2), await plain_process(job, tmp_path)
    assert await moved(a, b) == await moved(plain, plain)
    seen = await a.shell(SURVEY)
    if "cp" not in change:  # a read moves the access time on its own node only
        assert await b.shell(SURVEY) == seen
    saved = await job.cut()
    for node in await job.start(2, saved):
        assert await node.shell(SURVEY) == seen
    output = await job.fetch(saved)
    assert f"{(output / 'd').stat().st_mtime_ns / 1e9:.3f}" == f"{float(times(seen)['d', 'mtime']):.3f}"


async def test_a_read_moves_the_access_time_once_and_a_checkpoint_keeps_it(job):
    a, b = await job.start(2)
    await a.shell("echo 1 > one; echo 2 > two; echo 3 > three")
    newest_first = "ls -tu one two three | xargs"
    assert await b.shell(f"cat two one two > /dev/null; {newest_first}") == "one two three\n"
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell(newest_first) == "one two three\n"
    assert await moved.shell(f"touch -a -d @1 one; {newest_first}") == "two three one\n"


async def test_a_later_change_is_newer_although_an_earlier_nodes_clock_was_ahead(job):
    a, b = await job.start(2)
    job.header(0).latest_ns = time.time_ns() + 3600 * 10**9
    await a.shell("mkdir first; echo 1 > second")
    await b.shell("mkdir third; echo 1 > fourth")
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell("echo 1 > fifth; ls -t | xargs") == "fifth fourth third second first\n"


async def test_unordered_changes_to_different_attributes_all_count(job):
    (job.inputs / "f").write_text("")
    nodes = await job.start(3, delay_s=0.05)
    changes = "chmod 600 f", "touch -a -d @1000 f", "touch -m -d @2000 f"
    await asyncio.gather(*(node.shell(change) for node, change in zip(nodes, changes, strict=True)))
    seen = {await node.shell("stat -c '%a %X %Y %.9Z' f") for node in nodes}
    assert len(seen) == 1 and seen.pop().startswith("600 1000 2000 ")


@pytest.mark.parametrize("remove", ["rm f", "echo new > g; mv g f", "ln f g; rm f; rm g"])
async def test_a_removed_file_has_no_link_on_any_node_or_after_a_move(job, remove):
    a, b = await job.start(2)
    await a("Path('f').write_text('old')")
    for node in (a, b):
        assert await node("os.fstat(fds.setdefault('f', os.open('f', os.O_RDONLY))).st_nlink") == 1
    await a.shell(remove)
    for node in (a, b):
        assert await node("os.fstat(fds['f']).st_nlink") == 0
        assert await node.shell(f"stat -L -c %h /proc/$PPID/fd/{await node('fds[name]', name='f')}") == "0\n"
    assert await a("os.fstat(fds.setdefault('t', os.open('.', os.O_TMPFILE | os.O_RDWR))).st_nlink") == 0
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell("stat -c %h /dev/fd/800/unlinked/*") == "0\n0\n"


async def test_a_lock_file_that_its_holder_removes_goes_on_excluding(job):
    (job.inputs / "count").write_text("0")
    nodes = [*await job.start(2), await job.process(0), await job.process(1)]
    count = """
for _ in range(10):
    while fcntl.flock(lock := os.open('lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX) or not os.fstat(lock).st_nlink:
        os.close(lock)
    value = int(Path('count').read_text())
    time.sleep(0.005)
    Path('count').write_text(str(value + 1))
    os.unlink('lock'), os.close(lock)
"""
    await asyncio.gather(*(node(count) for node in nodes))
    assert await nodes[0]("Path('count').read_text()") == "40"


async def test_two_nodes_that_upgrade_a_shared_flock_both_get_their_turn(job):
    nodes = await job.start(2)
    for node in nodes:
        await node("fcntl.flock(fd := os.open('f', os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH)")
    await asyncio.gather(*(node("fcntl.flock(fd, fcntl.LOCK_EX), fcntl.flock(fd, fcntl.LOCK_UN)") for node in nodes))
    a, b = nodes
    for node in nodes:
        await node("fcntl.flock(fd, fcntl.LOCK_SH)")
    upgrade = "fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    assert (await a.attempt(upgrade)).errno == errno.EAGAIN
    await b(upgrade)  # as on Linux, a failed upgrade has lost its shared lock


@pytest.mark.parametrize(
    "script",
    [
        'echo 1 > $TMPDIR/f; rm -rf "$TMPDIR"; test -e $TMPDIR || echo gone; touch $TMPDIR/f 2>&- || echo refused',
        'rm -rf "$TMPDIR"/; mkdir "$TMPDIR"; echo again > $TMPDIR/f; cat $TMPDIR/f',
        "rmdir $TMPDIR; mkdir -p $TMPDIR/a/b; echo deep > $TMPDIR/a/b/f; cat $TMPDIR/a/b/f",
        "echo 1 > $TMPDIR/f; mv $TMPDIR kept; cat kept/f",
        "mkdir -p $TMPDIR/a/b; python3 -c 'import os, sys; os.removedirs(sys.argv[1])' $TMPDIR/a/b",
        "mkdir -p a/b; touch f; rmdir -p --ignore-fail-on-non-empty $PWD/a/b 2>&- || true",
        "mkdir d; cd d; rmdir ../d; for try in 'touch x' 'mkdir x' 'ln -s a x'; do $try 2>&- || echo refused; done",
        "mkdir -p d/e; cd d/e; chmod 0 ..; echo 1 > f; mv f g; chmod 0 g .; chmod 755 $OLDPWD/d{,/e}; chmod 644 g",
    ],
)
async def test_a_script_that_removes_its_directories_goes_on_as_on_a_local_disk(job, tmp_path, script):
    (tmp_path / "tmp").mkdir()
    (a, b), plain = await job.start(2), await plain_process(job, tmp_path)
    await plain("os.environ['TMPDIR'] = path", path=str(tmp_path / "tmp"))
    assert await a.shell(script) == await plain.shell(script)
    look = "find . -printf '%p %y %m\\n' | sort; cd $TMPDIR 2>&- && find . | sort || echo none"
    expected = await plain.shell(look)
    assert await b.shell(look) == expected
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell(look) == expected


async def test_a_directory_outside_that_cannot_be_removed_fails_nothing(job, tmp_path):
    (tmp_path / "outside/full").mkdir(parents=True)
    (a,) = await job.start(1)
    assert (await a.attempt(f"os.rmdir('{tmp_path}/outside')")).errno == errno.ENOTEMPTY
    assert (await a.attempt(f"os.unlink('{tmp_path}/outside')")).errno == errno.EISDIR
    assert os.listdir(tmp_path / "outside") == ["full"]
