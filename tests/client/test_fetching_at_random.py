"""A random job is fetched at random times, with patterns and kills. That must leave what its last fetch alone would."""

import contextlib
import os
import random
import stat

import pytest

from tests.client.played import Played, played, shell
from tests.client.test_fetching import Killed
from towline.client.fetching import commit
from towline.protocol.base import Refusal

SEEDS = range(int(os.environ.get("TOWLINE_FETCH_SEEDS", "40")))
SETUP = """
mkdir -p d ../shared/sub; for f in a b d/a d/c ../spinup ../shared/a ../shared/sub/b; do echo $f > $f; done
ln a twin; ln -s ../spinup r; ln -s ../shared S; ln -s d l; ln -s ../later n
ln b ../witness; ln ../spinup ../witness2
"""
FOLDERS, NAMES = ["", "", "", "", "d/", "S/", "S/sub/", "l/", "c/"], ["a", "b", "c", "d", "r", "twin", "n"]
CALLS = ("rename", "link", "unlink", "utime", "chmod", "mkdir", "write", "ftruncate", "symlink")


def change(job, rng, number):
    """One of the things that a script does. Most fail for some paths, which is as well."""
    one, other = (job.directory / (rng.choice(FOLDERS) + rng.choice(NAMES)) for _ in range(2))
    text, kind = f"{number}\n" * rng.choice([1, 1, 2000]), rng.choice("aaawwwrmmhhsudc")
    if kind in "aw":
        is_cleared = not one.exists() and os.path.realpath(one) in job.cleared
        with one.open(kind) as file:
            file.write(text)
        os.utime(one, ns=(10**18 + number,) * 2)  # the clock may not have moved
        job.rewritten |= {job.hold(one.resolve()).st_ino} if kind == "w" or is_cleared else set()
    elif kind == "r":
        (new := job.directory / "new").write_text(text)
        job.rewritten.add(job.hold(new).st_ino)
        new.replace(one)
    elif kind == "m" and not one.is_symlink() and not any(each.is_symlink() for each in one.rglob("*")):
        inode, job.cleared = one.lstat().st_ino, job.cleared | {os.path.realpath(one)}
        one.replace(other)
        job.rewritten |= {inode, *(each.lstat().st_ino for each in other.rglob("*"))}
    elif kind == "h" and one.is_file() and not one.is_symlink() and not os.path.lexists(other):
        other.hardlink_to(one)
    elif kind == "s":
        one.symlink_to(rng.choice("ab"))
    elif kind == "u":
        one.unlink()
        job.cleared.add(os.path.join(os.path.realpath(one.parent), one.name))
    elif kind == "d":
        one.mkdir()
    elif kind == "c":
        one.chmod(rng.choice([0o700, 0o750, 0o755]))


def describe(top):
    found, first_names = {}, {}
    for path in sorted(top.rglob("*")):
        status, name = path.lstat(), str(path.relative_to(top))
        if stat.S_ISREG(status.st_mode):
            found[name] = oct(status.st_mode), path.read_text(), first_names.setdefault(status.st_ino, name)
        else:
            found[name] = os.readlink(path) if path.is_symlink() else oct(status.st_mode)
    return found


def seen_from(directory, depth=3):
    """What can be read by each path of a few names."""
    return {
        f"{path.name}{below}": text
        for path in directory.iterdir()
        for below, text in (
            {f"/{name}": text for name, text in seen_from(path, depth - 1).items()}
            if os.path.isdir(path) and depth
            else {"": path.read_text()}
            if os.path.isfile(path)
            else {}
        ).items()
    }


@contextlib.contextmanager
def killed_at(calls):
    """The process is as good as dead from that call on: no later one has any effect."""

    def dying(call):
        def counted(*arguments, **options):
            nonlocal calls
            if (calls := calls - 1) < 0:
                raise Killed
            return call(*arguments, **options)

        return counted

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Killed, BaseExceptionGroup):
        for name in CALLS:
            patch.setattr(os, name, dying(getattr(os, name)))
        patch.setattr(commit, "copy_range", dying(commit.copy_range))
        yield


async def play(top, rng):
    (top / "run").mkdir(parents=True)
    shell(top / "run", SETUP)
    async with Played(top) as job:
        job.cleared = set()
        for number in range(60):
            with contextlib.suppress(OSError, RuntimeError):
                change(job, rng, number)
            if number % 12 == 11:
                await job.take_version()
        return job, describe(top), seen_from(job.directory)


async def fetch_along(job, rng, to=None):
    for version in range(len(job.versions)):
        for _ in range(rng.choice([0, 1, 1, 2])):
            patterns = rng.choice([{}, {}, {}, {"include": ["a"]}, {"exclude": ["d", "S"]}])
            with killed_at(rng.choice([rng.randrange(40), 10**9])):
                assert await job.fetch(version, to, **patterns) == []


def without_witnesses(files):
    """A fetch that keeps a file's old name gives the new name an inode of its own."""
    return {name: each for name, each in files.items() if not name.startswith("witness")}


@pytest.mark.parametrize("seed", SEEDS)
async def test_run_leaves_what_the_script_does(top, seed):
    job, expected, _ = await play(top, random.Random(seed))
    assert await job.fetch(mirrors=True) == []
    alone = {name for name in ("witness", "witness2") if (top / name).stat().st_nlink == 1}
    assert describe(top) | dict.fromkeys(alone) == expected | dict.fromkeys(alone)
    before = describe(top)
    assert await job.fetch() == []
    assert describe(top) == before


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_series_of_fetches_to_the_submitted_directory(top, seed):
    job, expected, _ = await play(top, rng := random.Random(seed))
    await fetch_along(job, rng)
    assert await job.fetch() == []
    found = describe(top)
    assert not [name for name in found if ".towline-" in name or ".yours" in name]
    for name, each in without_witnesses(expected).items():
        assert found[name][:2] == each[:2] if isinstance(each, tuple) else found[name] == each, name
    files = {name: each[2] for name, each in without_witnesses(expected).items() if isinstance(each, tuple)}
    assert len({(found[name][2], first) for name, first in files.items()}) == len({found[name][2] for name in files})


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_series_of_fetches_to_elsewhere(top, tmp_path, seed):
    job, _, expected = await play(top, rng := random.Random(seed))
    before, out = describe(top), tmp_path / "far/out"
    await fetch_along(job, rng, out)
    assert await job.fetch(to=out) == []
    assert seen_from(out).items() >= expected.items()
    assert not [path for path in out.rglob("*") if ".towline-" in path.name or ".yours" in path.name]
    assert describe(top) == before


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_rerun_after_a_try_that_stopped_half_way(top, seed):
    job, _, expected = await play(top, rng := random.Random(seed))
    job.name = "1 0.5 inputs"
    await job.fetch(rng.randrange(len(job.versions)), mirrors=rng.random() < 0.5)
    job.name = "2 0.7 inputs"
    await job.fetch(rerun_of={job.name: ["1"]})
    assert seen_from(job.directory).items() >= expected.items()


@pytest.mark.parametrize("seed", SEEDS)
async def test_jobs_that_share_a_table_which_is_deleted_now_and_then(top, seed):
    """Later jobs are submitted with some of the earlier ones' rows. None is missing, unless its fetch has asked."""

    async def is_asked(job, version):
        try:
            assert await job.fetch(version) == []
        except Refusal as refusal:
            assert refusal.code == "conflict"
            return True
        return False

    rng, reached, rows, table = random.Random(seed), {}, [], top / "run/table"
    for number in range(30):
        if not reached or (kind := rng.choice("sdffffff")) == "s":
            rows += [f"{number}.{step}" for step in range(3)]
            scripts = [f"echo {row} >> table" for row in rows[-3:]]
            reached[await played(top, "", *scripts, appended="table", name=str(number))] = 0
        elif kind == "d":
            table.unlink(missing_ok=True)
        else:
            job = rng.choice(list(reached))
            reached[job] = rng.randint(reached[job], 2)
            await is_asked(job, reached[job])
    asked = {job.name for job in reached if await is_asked(job, 2)}
    found = table.read_text().split()
    assert len(found) == len(set(found))
    assert {row for row in rows if row.partition(".")[0] not in asked} <= set(found) <= set(rows)
