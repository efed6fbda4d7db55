"""A file reaches a node's disk only when something there looks for it, and nothing can tell."""

import asyncio
import errno
import os
import subprocess

import pytest

from tests.files import test_random_operations
from tests.files.test_looking import Owner
from tests.files.test_random_operations import SEEDS
from tests.files.test_unobserved import new_kernel
from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.host.layouts.files import MAX_FILES
from towline.pilot.contracts import CannotCut
from towline.pilot.files.cuts.layout import MOST_LAID_AT_START
from towline.pilot.files.owner.sights import inode_at
from towline.protocol.delivery import DeliveredFile, DropFiles, FindDroppable
from towline.protocol.jobs import SuccessCheck
from towline.protocol.levels import Since
from towline.protocol.orders import Exited

pytestmark = [new_kernel, pytest.mark.usefixtures("as_if_large")]


def on_disks(job):
    return [sorted(os.listdir(space.cwd)) for space in job.spaces]


async def test_a_file_lives_and_dies_without_reaching_the_nodes_that_do_not_use_it(job):
    a, b, _ = await job.start(3)
    await a.shell("echo one > draft; echo two >> draft; chmod 444 draft; mv draft f; touch g; flock g true")
    assert await b.shell("cat f") == "one\ntwo\n"
    saved = await job.cut()
    assert on_disks(job) == [["f", "g"], ["f"], []]
    await a.shell("rm f g")
    await job.cut()
    while any(space._unlinked.files() for space in job.spaces):
        await asyncio.sleep(0.05)
    (moved,) = await job.start(1, saved)
    assert on_disks(job) == [[]]
    assert await moved.shell("stat -c '%a %s' f") == "444 8\n"
    assert on_disks(job) == [["f"]]


async def test_it_has_the_same_times_and_blocks_wherever_and_whenever_it_is_laid_out(job):
    a, b = await job.start(2)
    await a.shell("echo one > f; truncate -s 1M f; echo two > g; touch -d 2001-01-01 g; : > empty")
    look = "stat -c '%n %i %s %b %h %w %x %y %z' f g empty; stat -c '%y %z' ."
    assert await b.shell(look) == (expected := await a.shell(look))
    (moved,) = await job.start(1, await job.cut())
    assert await moved.shell(look) == expected


async def test_a_name_that_is_replaced_again_and_again_is_never_missing(job):
    writer, *readers = await job.start(3)
    await writer.shell("for n in $(seq 200); do echo 0 > $n; done")
    replace = "for n in range(1, 201): Path('draft').write_text('1\\n'); os.rename('draft', str(n))"
    read = "{Path(str(n)).read_text() for n in range(1, 201)}"
    _, *seen = await asyncio.gather(writer(replace), *(each(read) for each in (*readers, await job.process(2))))
    assert set().union(*seen) <= {"0\n", "1\n"}


async def test_deferred_files_count_towards_the_limit(job):
    a, b = await job.start(2)
    job.header(1).files = MAX_FILES - 3
    await a.shell("touch 1 2 3")
    assert (await b.attempt("open('4', 'w')")).errno == errno.ENOSPC
    assert "only 2,200,000" in job.failures.pop()


async def test_a_stranger_in_a_deferred_files_place_stops_the_cut(job):
    a, _ = await job.start(2)
    await a.shell("echo content > f")
    await job.cut()
    (job.spaces[1].cwd / "f").write_text("garbage")
    with pytest.raises(CannotCut, match="f was created"):
        await job.cut()
    job.failures.pop()


async def test_laying_the_file_out_does_not_hide_the_stranger(job):
    a, b = await job.start(2)
    await a.shell("echo content > f")
    await job.cut()
    (job.spaces[1].cwd / "f").write_text("garbage")
    await b.attempt("os.listdir()")
    assert "f was created" in job.failures.pop()


async def test_it_takes_the_place_of_a_socket_that_its_maker_could_not_see(job):
    a, b = await job.start(2)
    await b("import socket; [socket.socket(socket.AF_UNIX).bind(name) for name in 'fg']")
    await a.shell("echo one > f; echo two > draft; mv draft g")
    assert await b.shell("cat f g") == "one\ntwo\n"


async def test_the_proxy_finds_such_files_too(job):
    _, b = await job.start(2)
    await b.shell("mkdir -p d/e x; for f in f d/é d/e/log.1 x/y; do echo content > $f; done; ln -s f link")
    await job.spaces[1].flush()
    assert (await Owner(job).read(b"link", 0)).data == b"content\n"
    for pattern, names in {"d/?": ["d/e", "d/é"], "**/log.*": ["d/e/log.1"], "x/**": ["x/", "x/y"]}.items():
        assert sorted(await job.spaces[0].glob(pattern)) == names


async def test_a_delivered_file_is_dropped_without_being_laid_out(job):
    _, b = await job.start(2)
    await b.shell("echo content > f")
    await job.cut()
    files = [DeliveredFile(path=b"f", site="a", place=b"/results/f", size_bytes=8, pieces=bytes(32))]
    for space in job.spaces:
        request = FindDroppable(files=files, unchanged_since_ns=space.dropping.latest_ns)
        assert (await space.dropping.answer(request)).indexes == [0]
        await space.dropping.answer(DropFiles(attempt=1, files=files))
        assert inode_at(space._replica.model, b"work/f").in_place()
    assert on_disks(job) == [[], ["f"]]


async def test_nothing_is_deferred_for_the_processes_of_an_earlier_release(job):
    job.level = Since.DEFERRED_FILES - 1
    a, _ = await job.start(2)
    await a.shell("touch f")
    saved = await job.cut()
    assert on_disks(job) == [["f"], ["f"]]
    await job.start(1, saved)
    assert on_disks(job) == [["f"]]


async def test_a_moved_job_finds_its_open_files_its_input_a_plugin_and_its_log(tmp_path):
    (gates := tmp_path / "gates").mkdir()
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "a").mkdir()
    for number in range(MOST_LAID_AT_START):  # the fixture does not reach a rig's proxies
        (inputs / f"a/{number}").touch()
    (inputs / "given").write_text("first\nsecond\n")
    source = b'int puts(); __attribute__((constructor)) void greet() { puts("plugin"); }'
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", inputs / "plugin"], input=source, check=True)
    (inputs / "plugin").chmod(0o644)
    script = f"""echo FINE > verdict; echo nameless > gone; exec 3> log 4< gone; rm gone; echo one >&3; read line
        : > {gates}/up; until [ -e {gates}/go ]; do sleep 0.05; done
        echo two >&3; cat log -; cat <&4; LD_PRELOAD=./plugin /bin/true"""
    async with Rig(tmp_path / "rig") as rig:
        nodes, check = await rig.add_nodes("a"), SuccessCheck(text="FINE", file="verd*")
        options = {"env": {"TOWLINE_WRITABLE": str(gates)}, "stdin": "given", "success": check}
        spec = await rig.spec(1, "sh", "-c", script, inputs=inputs, **options)
        run = rig.launch(spec, nodes)
        await asyncio.to_thread(wait_until, (gates / "up").exists)
        checkpoint = await run.cut()
        await run.stop()
        (gates / "go").touch()
        exited = await rig.launch(spec, nodes, checkpoint).report(Exited)
        assert (await rig.printed(exited), exited.cause) == ("one\ntwo\nsecond\nnameless\nplugin\n", None)


@pytest.mark.parametrize("seed", range(100, 100 + (SEEDS or 3)))
async def test_ordered_operations(job, tmp_path, seed):
    await test_random_operations.test_the_job_sees_and_leaves_what_a_plain_directory_would(job, tmp_path, seed)


@pytest.mark.parametrize("seed", range(100, 100 + (SEEDS or 2)))
async def test_unordered_operations(job, seed):
    await test_random_operations.test_unordered_operations_on_the_same_names_leave_all_nodes_and_the_cut_alike(
        job, seed
    )
