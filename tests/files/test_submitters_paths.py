"""The submitter's paths are the same on every node and after a move, whatever lies at the real ones by then."""

import errno
import os
import shutil
import sys

from towline.store.tree import File, read_tree


async def test_links_and_absolute_paths_on_two_nodes_and_after_a_move(job, tmp_path):
    (archive := tmp_path / "archive").mkdir()
    (archive / "spinup").write_text("old\n")
    (tmp_path / "current").symlink_to("archive")
    (job.inputs / "restart").symlink_to(tmp_path / "current/spinup")
    (job.inputs / "all").symlink_to("../archive")
    a, b = await job.start(2)
    shutil.rmtree(archive)
    (tmp_path / "current").unlink()
    await a.shell(f"echo new > restart; ln -s {archive}/spinup again; mkdir all/deep; ln -s $PWD all/deep/home")
    await a("os.chdir('all/deep')")
    look = f"cd {job.inputs}; cat restart again ../current/spinup all/deep/home/again; readlink again; realpath restart"
    expected = "new\n" * 4 + f"{archive}/spinup\n" * 2
    assert await b.shell(look) == await a.shell(look) == expected
    assert await a("os.getcwd()") == f"{archive}/deep"
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell(look) == expected
    assert await moved.shell("cd ..; cd archive; pwd -P; ls") == f"{archive}\ndeep\nspinup\n"
    assert not archive.exists()


async def test_the_output_says_which_input_each_file_is_and_how_it_was_changed(job):
    for name in ("appended", "edited", "renamed", "replaced"):
        (job.inputs / name).write_text("1\n")
    a, b = await job.start(2)
    await a.shell("echo 2 >> appended; mv renamed there; echo 2 > t; mv t replaced")
    await b.shell("echo 3 >> appended; echo 2 > edited")
    (moved,) = await job.start(1, await job.cut())
    await moved.shell("echo 4 >> appended; echo 4 >> edited")
    tree = await read_tree(job.store, (await job.cut())[0])
    files = [(at, entry.path) for at, entry in enumerate(tree.entries) if isinstance(entry, File)]
    assert {path: (tree.origins[at], at in tree.rewritten) for at, path in files} == {
        b"appended": (0, False),
        b"edited": (1, True),
        b"there": (2, True),
        b"replaced": (-1, True),
    }


async def test_a_new_file_that_the_job_first_empties_or_removes_is_not_one_that_it_only_appends_to(job):
    _, b = await job.start(2)
    await b.shell(
        ": > emptied; cp /dev/null copied; rm -f removed *.csv later/deep $PWD/absolute; rm -rf folder;"
        " mv moved moved.old 2> /dev/null || echo 1 >> rotated; mv rotated rotated.1; touch touched"
    )
    c, _ = await job.start(2, await job.cut())
    afresh = "emptied copied removed a.csv later/deep absolute folder/log moved rotated rotated.1"
    await c.shell(f"mkdir later folder; for f in {afresh} touched log later/b.csv; do echo 2 >> $f; done")
    tree = await read_tree(job.store, (await job.cut())[0])
    assert {tree.entries[at].path.decode() for at in tree.rewritten} == set(afresh.split())


async def test_the_directory_itself_and_those_above_it_stay(job):
    (a,) = await job.start(1)
    script = "for change in 'rmdir $PWD' 'mv $PWD ../moved' 'rmdir ..'; do eval $change 2> /dev/null || echo no; done"
    assert await a.shell(f"{script}; mkdir -p $PWD/x/y; ls x") == "no\nno\nno\ny\n"
    assert "/moved, which is outside" in job.failures.pop()
    await job.cut()


async def test_the_removal_of_a_tree_ends_quietly_at_the_directory_itself(job):
    (a,) = await job.start(1)
    script = "touch f; mkdir -p u/v; rmdir -p --ignore-fail-on-non-empty $PWD/u/v; rmdir $PWD . || ls"
    printed = await a.shell(f"export LC_ALL=C; ({script}) 2>&1")
    assert [line.split(": ")[-1] for line in printed.splitlines()] == [
        os.strerror(errno.EBUSY),
        "Invalid argument",
        "f",
    ]


# As rsync does it, so that no link can be swapped in on the way.
WALK = """
import os, stat
at = os.open("/", os.O_PATH)
for name in os.environ["TMPDIR"].split("/")[1:]:
    assert stat.S_ISDIR(os.lstat(name, dir_fd=at).st_mode), name
    at = os.open(name, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=at)
os.mkdir("reached", dir_fd=at)
"""


async def test_tmpdir_can_be_reached_a_name_at_a_time(job):
    (job.inputs / "walk.py").write_text(WALK)
    a, b = await job.start(2)
    assert await a.shell(f"{sys.executable} walk.py 2>&1") == ""
    assert await b.shell("ls $TMPDIR") == "reached\n"


async def test_a_path_may_end_on_a_link_to_its_own_folder(job):
    (job.inputs / "data").touch(), (job.inputs / "given").symlink_to(".")
    (process,) = await job.start(1)
    await process.shell("mkdir sub; touch sub/inner; ln -s ./ sub/made; ln -s given chain")
    for path, name in (("given", "data"), ("chain/", "data"), ("sub/made", "inner"), ("given/sub/made/.", "inner")):
        assert name in await process(f"os.listdir('{job.inputs}/{path}')")
    assert await process.shell(f"cd {job.inputs}/sub/made && pwd -P") == f"{job.inputs}/sub\n"
