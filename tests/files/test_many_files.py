"""Jobs with many files. The limits and sizes are lowered, or the count is only said to be high."""

import asyncio
import errno

from tests.files.test_unobserved import raw  # noqa: F401
from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.host.layouts.files import FIRST_FILES, SLOTS
from towline.pilot.files.replica.file_table import FileTable
from towline.pilot.files.tracing import filters
from towline.protocol.levels import Since
from towline.protocol.orders import Exited


async def test_files_in_the_second_part_of_the_table_are_shared_locked_and_saved(job):
    a, b = await job.start(2)
    for node in (0, 1):
        job.header(node).files += FIRST_FILES
    await a.shell("mkdir d; for n in $(seq 20); do echo $n > d/$n; done; seq 50000 > d/long; touch -d @7 d/3")
    printed = await b.shell("flock d/1 cat d/20; tail -1 d/long; stat -c %Y d/3; rm d/2; echo more >> d/1")
    assert printed == "20\n50000\n7\n"
    for space in job.spaces:
        assert space._replica.slots[space.inode_at(space.cwd / "d/1").id] >= SLOTS
    output = await job.fetch()
    assert (output / "d/1").read_text() == "1\nmore\n" and len(list((output / "d").iterdir())) == 20


async def test_a_process_that_uses_the_second_part_can_be_moved(tmp_path, monkeypatch):
    set_changeable = FileTable.set_changeable

    def and_count_as_full(table, directories):
        set_changeable(table, directories)
        table.header.files += FIRST_FILES

    monkeypatch.setattr(FileTable, "set_changeable", and_count_as_full)
    (gates := tmp_path / "gates").mkdir()
    wait = f": > {gates}/up; until [ -e {gates}/go ]; do sleep 0.05; done"
    script = f"exec 3> log; echo one >&3; {wait}; echo two >&3; cat log"
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, "sh", "-c", script, env={"TOWLINE_WRITABLE": str(gates)})
        run = rig.launch(spec, nodes)
        await asyncio.to_thread(wait_until, (gates / "up").exists)
        checkpoint = await run.cut()
        await run.stop()
        (gates / "go").touch()
        assert await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited)) == "one\ntwo\n"


async def test_pages_of_files_last_through_cuts_and_moves_between_sites(tmp_path):
    (gates := tmp_path / "gates").mkdir()
    script = f"""for leg in 0 1 2; do
        mkdir $leg.$PMI_RANK; for n in $(seq 600); do echo $n > $leg.$PMI_RANK/$n; done; echo $leg >> 0.$PMI_RANK/1
        : > {gates}/made$leg.$PMI_RANK; until [ -e {gates}/go$leg ]; do sleep 0.05; done
    done"""
    async with Rig(tmp_path / "rig", ["a", "b", "c"]) as rig:
        nodes, checkpoint = await rig.add_nodes("a", "b", "c"), None
        spec = await rig.spec(2, "sh", "-c", script, env={"TOWLINE_WRITABLE": str(gates)})
        for leg, placement in enumerate((nodes[:2], nodes[2:], nodes[1::-1])):
            run = rig.launch(spec, placement, checkpoint)
            for rank in (0, 1):
                await asyncio.to_thread(wait_until, (gates / f"made{leg}.{rank}").exists)
            await run.cut()
            checkpoint = await run.cut()
            await run.stop()
            (gates / f"go{leg}").touch()
        output = await rig.fetch(await rig.launch(spec, nodes[2:], checkpoint).report(Exited))
    expected = {f"{leg}.{rank}/{n}": f"{n}\n" for leg in range(3) for rank in (0, 1) for n in range(1, 601)}
    expected |= dict.fromkeys(("0.0/1", "0.1/1"), "1\n0\n1\n2\n")
    assert {str(path.relative_to(output)): path.read_text() for path in output.glob("*/*")} == expected


async def test_a_job_of_an_earlier_release_keeps_its_limit_and_has_a_small_directory_brought(job):
    job.level = Since.MORE_FILES - 1
    for number in range(200):
        (job.inputs / str(number)).write_text("A")
    (a,) = await job.start(1)
    assert not job.spaces[0]._replica.missing
    job.header(0).files = FIRST_FILES
    assert (await a.attempt("open('f', 'w')")).errno == errno.ENOSPC
    assert "only 750,000" in job.failures.pop()


async def test_on_an_old_kernel_a_raw_read_of_one_of_many_small_inputs_works(job, raw, monkeypatch):  # noqa: F811
    monkeypatch.setattr(filters, "can_notify", lambda: False)
    for number in range(200):
        (job.inputs / str(number)).write_text("A")
    (job.inputs / "data").write_text("A" * 99999)
    (a,) = await job.start(1)
    assert await a.shell(f"{raw}/dynamic r data || echo $?") == "65\n"
    await job.cut()
