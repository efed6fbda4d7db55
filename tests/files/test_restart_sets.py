"""With `--checkpoint files`, only what the job has declared makes a restart set whole."""

import asyncio
import random
import subprocess
import sys

import pytest

from tests.coordinator.test_reasons import break_each_incarnation
from tests.simulation import parts
from tests.simulation.rank_processes import RankProcesses
from tests.support.scene import Scene
from towline.client import Job
from towline.pilot.contracts import CannotCut
from towline.pilot.files import awaited_writes, markers


class Watched:
    """Stands in for the nodes' members and their lead."""

    def __init__(self, job):
        self.job, self.verdicts, self.tasks = job, [], []

    async def start(self, nodes, saved=None, **rule):
        for task in self.tasks:
            task.cancel()
        ranks = await self.job.start(nodes, saved, checkpoint="files", **rule)
        self.tasks = [asyncio.create_task(self._watch(space)) for space in self.job.spaces]
        await asyncio.sleep(0)
        return ranks

    async def _watch(self, space):
        while True:
            await space.whole_set()
            self.verdicts.append(self.is_whole())
            space.pass_over()

    def is_whole(self):
        return self.job.spaces[0].may_cut([space.cut_status() for space in self.job.spaces])


async def output_of(job):
    for space in job.spaces:
        space.prepare_output()
    return await job.cut()


@pytest.fixture
async def watched(job):
    yield (watched := Watched(job))
    for task in watched.tasks:
        task.cancel()


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({}, "must say when a set of them is whole.*restart_marker"),
        ({"markers_per_rank": 1}, "must say when"),
        ({"restart_marker": "/tmp/whole"}, "in the working directory"),
        ({"restart_marker": "m", "markers_per_rank": 0}, "at least 1"),
        ({"restart_marker": "m", "marker_ranks": 2}, "needs `markers_per_rank`"),
        ({"restart_marker": "m", "markers_per_rank": 1, "marker_ranks": 5}, "number of ranks"),
    ],
)
def test_a_job_that_does_not_say_when_a_set_is_whole_is_refused(options, words):
    with pytest.raises(ValueError, match=words):
        Job(command="./model", ranks=4, checkpoint="files", **options)


async def test_so_is_one_from_a_client_that_did_not_check(job):
    await job.start(1, checkpoint="files")
    assert "needs --restart-marker" in job.failures.pop()


@pytest.mark.parametrize(
    "finish", ["echo 1 > set.done", "echo 1 > t; mv t set.done", "echo 1 | cat > set.done", "(exec > set.done; echo 1)"]
)
async def test_the_writer_of_the_last_marker_is_held_until_the_cut(job, finish):
    _, b = await job.start(2, checkpoint="files", restart_marker="*.done")
    whole = asyncio.create_task(job.spaces[1].whole_set())
    await asyncio.sleep(0)
    writing = asyncio.create_task(b.shell(f"echo whole > restart; {finish}; : > restart"))
    await whole
    await asyncio.sleep(0.2)
    assert [(job.spaces[1].cwd / name).read_text() for name in ("restart", "set.done")] == ["whole\n", "1\n"]
    await job.spaces[1].settle()
    await writing


STDIO = """
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
libc.fputs(b'record\\n', stream := ctypes.c_void_p(libc.fopen(b'series', b'a')))
"""
FORTRAN = """
open(10, file='series'); write(10, '(a)', advance='no') 'half'
open(11, file='done'); write(11, *) 1; close(11)
end
"""


async def series_at_marker(job, write):
    (rank,) = await job.start(1, checkpoint="files", restart_marker="done")
    whole = asyncio.create_task(job.spaces[0].whole_set())
    await asyncio.sleep(0)
    writing = asyncio.create_task(rank(write))
    await whole
    series = (job.spaces[0].cwd / "series").read_text()
    job.spaces[0].pass_over()
    await writing
    return series


@pytest.mark.parametrize("mark", ["Path('done').write_text('1')", "Path('t').write_text('1'); os.rename('t', 'done')"])
async def test_what_stdio_holds_is_written_before_a_marker_counts(job, mark):
    assert await series_at_marker(job, STDIO + mark) == "record\n"


async def test_but_not_by_a_forked_child_since_its_parent_will(job):
    mark = "if not os.fork(): Path('done').write_text('1'); os._exit(0)\nos.wait(); libc.fclose(stream)"
    await series_at_marker(job, STDIO + mark)
    assert (job.spaces[0].cwd / "series").read_text() == "record\n"


async def test_no_other_buffer_is_switched_off_since_rows_would_be_written_in_pieces(job, tmp_path):
    (source := tmp_path / "model.f90").write_text(FORTRAN)
    subprocess.run(["gfortran", source, "-o", tmp_path / "model"], check=True)
    python = [sys.executable, "-c", "print('half', end=''); open('done', 'w').write('1')"]
    for write in (f"subprocess.run('{tmp_path}/model')", f"subprocess.run({python}, stdout=open('series', 'w'))"):
        assert await series_at_marker(job, f"{write}; None") == ""


async def test_closing_any_other_file_flushes_nothing(watched):
    (rank,) = await watched.start(1, restart_marker="done")
    await rank(STDIO + "Path('snapshot').write_text('1')")
    assert await rank("Path('series').read_text()") == ""


@pytest.mark.parametrize(("node", "restarts", "is_told"), [(1, True, True), (0, True, True), (1, False, False)])
async def test_a_restart_names_the_open_files_whose_buffers_may_be_lost(job, watched, node, restarts, is_told):
    (job.inputs / "given").write_text("1")
    ranks = await watched.start(2, restart_marker="done")
    await ranks[node]("given = open('given', 'r+'); log = open('series.1', 'w'); log.write('record')")
    await ranks[0]("Path('done').write_text('1')")
    saved = await job.cut()
    if restarts:
        await watched.start(2, saved, restart_marker="done")
    assert ("it had series.* open" in job.spaces[0].remark) == is_told


async def test_only_a_marker_that_is_written_in_place_may_be_torn_by_a_failure(job, watched):
    (a,) = await watched.start(1, restart_marker="done")
    for script in ("echo > done", "echo > t; mv t done", "(exec > t; echo; mv t done; echo)", "touch done"):
        await a.shell(script)
        assert job.spaces[0].may_marker_be_torn == (not script.endswith(("t done", "h done")))


async def test_a_marker_that_is_only_touched_counts_each_time(watched):
    (a,) = await watched.start(1, restart_marker="done")
    await a.shell("for step in 1 2 3; do echo $step > state; touch done; done")
    assert watched.verdicts == [True] * 3


async def test_the_files_in_a_folder_that_is_named_like_the_marker_are_no_markers(watched):
    (a,) = await watched.start(1, restart_marker="set*")
    await a.shell("mkdir set-parts; echo 1 > set-parts/0; echo 1 > set-parts/1")
    assert watched.verdicts == []
    await a.shell("echo 1 > set-1")
    assert watched.verdicts == [True]


async def test_the_writer_of_a_marker_goes_on_at_once_if_its_set_is_passed_over(job, monkeypatch):
    monkeypatch.setattr(markers, "_LONGEST_HOLD_S", 1e6)
    _, b = await job.start(2, checkpoint="files", restart_marker="done")
    whole = asyncio.create_task(job.spaces[1].whole_set())
    await asyncio.sleep(0)
    writing = asyncio.create_task(b.shell("echo 1 > done"))
    await whole
    job.spaces[1].thaw()
    await asyncio.wait_for(writing, 120)


def mitgcm(rank, step):
    """Two tiles a rank, a file reopened for each field, and two sets in turn."""
    names = [f"pickup.ckpt{'AB'[step % 2]}.{rank}.{tile}" for tile in range(2)]
    for field in range(2):
        for name in names:
            yield f"fd = os.open('{name}.data', os.O_RDWR | os.O_CREAT); os.pwrite(fd, b'x', {field}); os.close(fd)"
    yield from (f"Path('{name}.meta').write_text('{step}')" for name in names)


def nemo(rank, step):
    yield f"file = open('run_{step}_restart_{rank}.nc', 'w')"
    yield "file.write('fields'), file.flush()"
    yield "file.close()"


def wrf(rank, step):
    yield from (f"Path('wrfrst_d0{domain}_{step}').write_text('fields')" for domain in (1, 2, 3) if not rank)


def gromacs(rank, step):
    if not rank:
        yield f"Path('state_step{step}.cpt').write_text('state')"
        yield "os.path.exists('state.cpt') and os.rename('state.cpt', 'state_prev.cpt')"
        yield f"os.rename('state_step{step}.cpt', 'state.cpt')"


@pytest.mark.parametrize(
    ("model", "rule"),
    [
        (mitgcm, {"restart_marker": "pickup.*.meta", "markers_per_rank": 2}),
        (nemo, {"restart_marker": "*_restart_[0-9]*.nc", "markers_per_rank": 1}),
        (wrf, {"restart_marker": "wrfrst_d*", "markers_per_rank": 3, "marker_ranks": 1}),
        (gromacs, {"restart_marker": "state.cpt"}),
    ],
)
async def test_each_whole_set_of_a_model_is_found_and_nothing_else(watched, model, rule):
    ranks, draw = await watched.start(3, **rule), random.Random(1)
    for step in range(5):
        calls = [list(model(rank, step)) for rank in range(3)]
        while any(calls):
            assert watched.verdicts == [True] * step
            rank = draw.choice([rank for rank in range(3) if calls[rank]])
            await ranks[rank](f"{calls[rank].pop(0)}; None")
    assert watched.verdicts == [True] * 5


async def test_a_rank_that_is_a_set_ahead_does_not_stand_in_for_another(watched):
    a, b = await watched.start(2, restart_marker="r.*", markers_per_rank=1)
    await a.shell("echo 1 > r.1.a; echo 2 > r.2.a")
    await b.shell("echo 1 > r.1.b")
    assert not watched.verdicts and not watched.is_whole()
    await b.shell("echo 2 > r.2.b")
    assert watched.verdicts == [True]


@pytest.mark.parametrize(
    ("then", "options", "whole"),
    [
        ("open('data.a', 'w')", {}, False),
        ("os.pwrite(os.open('data.a', os.O_WRONLY), b'2', 0)", {}, False),
        ("os.unlink('data.a')", {}, False),
        ("Path('t').write_text('2'), os.rename('t', 'data.a')", {}, False),
        ("held = open('meta.next', 'w')", {}, False),
        ("Path('status').write_text('2')", {}, False),
        ("Path('status').write_text('2')", {"restart_files": "data.*"}, True),
        ("open('status', 'a').write('2'), Path('history').write_text('2')", {}, True),
        ("open('meta.a', 'r+').close()", {}, True),
    ],
)
async def test_a_set_is_passed_over_if_an_early_rank_has_harmed_its_share(watched, then, options, whole):
    a, b = await watched.start(2, restart_marker="meta.*", markers_per_rank=1, **options)
    await a.shell("echo 1 > status; echo 1 > data.a; echo 1 > meta.a")
    await a(f"{then}; None")
    await b.shell("echo 1 > data.b; echo 1 > meta.b")
    assert watched.verdicts == [whole]


async def test_a_marker_whose_writer_exits_without_closing_it_counts(watched):
    (a,) = await watched.start(1, restart_marker="done")
    await a.shell("(exec > done; sleep 0.3; echo 1; kill -9 $BASHPID) || true")
    async with asyncio.timeout(20):
        while not watched.verdicts:
            await asyncio.sleep(0.02)
    assert watched.verdicts == [True] and (watched.job.spaces[0].cwd / "done").read_text() == "1\n"


@pytest.mark.parametrize(
    ("rule", "scripts", "words"),
    [
        ({}, ["echo > m.0", "echo > m.1"], "2 ranks write files that match"),
        ({}, [": > m.0; echo >> m.0", ":"], "closed while empty"),
        ({"markers_per_rank": 1}, ["for i in 1 2 3 4; do echo > m.0; done", ":"], "1 of the 2 ranks"),
    ],
)
async def test_a_rule_that_does_not_fit_the_program_fails_the_job(watched, monkeypatch, rule, scripts, words):
    monkeypatch.setattr(markers, "PATIENCE_S", 0)
    for rank, script in zip(await watched.start(2, restart_marker="m.*", **rule), scripts, strict=True):
        await rank.shell(script)
    assert words in watched.job.failures[0]
    await watched.job.stop()
    watched.job.failures.clear()


async def test_so_does_a_set_that_never_stays_whole(watched, monkeypatch):
    monkeypatch.setattr(markers, "PATIENCE_S", 0)
    a, b = await watched.start(2, restart_marker="m.*", markers_per_rank=1)
    for _ in range(markers.MOST_MISSES):
        await a.shell("echo > status; echo > m.0; echo > status")
        await b.shell("echo > m.1")
    assert "status was changed" in (reason := watched.job.failures.pop()) and "--restart-files" in reason


@pytest.mark.parametrize(
    "start_anew",
    [": > out/history", "rm -f out/history", ": > new; mv new out/history", "true"],
    ids=["truncated", "removed", "replaced", "overwritten"],
)
async def test_records_from_before_a_restart_are_kept_if_the_program_starts_their_file_anew(job, start_anew):
    (job.inputs / "out").mkdir()
    (job.inputs / "settings").write_text("given")
    saved = None
    for start in range(3):
        _, rank = await job.start(2, saved, checkpoint="files", restart_marker="done")
        await rank.shell("cat settings; [ ! -e state ] || cat state")
        await rank.shell(f"{start_anew}; [ ! -e moved ] || mv moved moved.{start}; echo set > settings")
        for step in range(2):
            record = f"echo {start}.{step} | dd of=out/history bs=4 seek={step} conv=notrunc status=none"
            await rank.shell(f"{record}; echo {start}{step} | tee state done moved settings; echo line >> log")
            saved = await job.cut()
            job.store.keep_only(*saved)
    output = await job.fetch(saved)
    histories = [output / f"out/history{end}" for end in (".before-restart-1", ".before-restart-2", "")]
    assert [history.read_text() for history in histories] == [f"{start}.0\n{start}.1\n" for start in range(3)]
    assert sorted(output.rglob("*before-restart*")) == histories[:2]
    assert await rank.shell("ls out") == "history\n"


async def test_only_those_records_are_kept_although_the_restart_reads_nothing(job, watched):
    (job.inputs / "settings").write_text("given")
    start = ": > history; [ ! -e moved ] || mv moved moved.$(ls | wc -l); echo set > settings"
    save = "echo {0} >> history; echo {0} | tee state moved settings; echo line >> log"
    runs = ("00", "01", "02"), ("10", "11"), ("20", "21")
    assert await copies_after(watched, runs, save, start, 1) == ["00\n01\n02", "10\n11"]


@pytest.mark.parametrize("rewrite", ["echo {} > state", "echo {} > new; mv new state", "rm -f state; echo {} > state"])
@pytest.mark.parametrize("node", [0, 1])
async def test_no_copy_is_kept_of_a_file_that_is_rewritten_between_two_restarts_checkpoints(
    job, watched, rewrite, node
):
    saved = None
    for start in range(3):
        rank = (await watched.start(2, saved, restart_marker="done"))[node]
        await rank.shell("echo header > history; echo header > history")
        for step in range(3):
            await rank.shell(f"{rewrite.format(start * 40 + step * 7)}; echo {step} >> history; echo > done")
        saved = await job.cut()
    copies = sorted(path.name for path in (await job.fetch(saved)).glob("*.before-restart*"))
    assert copies == ["history.before-restart-1", "history.before-restart-2"]


@pytest.mark.parametrize(
    ("restart", "is_kept"),
    [
        ("rm history", True),
        ("echo x | dd of=history conv=notrunc status=none", True),
        ("for try in 1 2 3; do seq 99 > history; done; echo x >> history", True),
        ("echo x | dd of=history conv=notrunc status=none; echo 101 >> history", True),
        ("echo > done; rm history", True),
        ("yes - | head -n 9 > history; echo > done; seq 9 | dd of=history conv=notrunc status=none", True),
        ("for month in 1 2 3; do seq 99 > history; echo > done; mv history $month; done; seq 99 > history", True),
        ("echo 101 >> history; mv history old", False),
        ("seq 100 > history", False),
        ("rm history; seq 120 > history", False),
    ],
    ids=[
        "cleared",
        "first record",
        "created thrice",
        "header and more",
        "removed later",
        "filled in",
        "rotated",
        "appended",
        "the same",
        "the same and more",
    ],
)
async def test_no_way_of_starting_anew_loses_records(job, watched, restart, is_kept):
    (rank,) = await watched.start(1, restart_marker="done")
    await rank.shell("seq 100 > history; echo > done")
    saved = await job.cut()
    for script in (restart, "true"):
        (rank,) = await watched.start(1, saved, restart_marker="done")
        await rank.shell(f"{script}; echo > done")
        job.store.keep_only(*(saved := await job.cut()))
    saved = await output_of(job)
    copies = [path.read_text().split() for path in (await job.fetch(saved)).glob("*.before-restart*")]
    assert copies == [[str(number) for number in range(1, 101)]] * is_kept


async def test_a_cut_that_builds_on_no_earlier_one_keeps_the_copies(job, watched):
    saved = None
    for start in (0, 30):
        (rank,) = await watched.start(1, saved, restart_marker="done")
        await rank.shell(f"seq {start + 1} {start + 30} > history; echo > done")
        saved = await job.cut()
    job.spaces[0].forget_stored()
    assert (await job.fetch(await output_of(job))).joinpath("history.before-restart-1").read_text().startswith("1\n")


@pytest.mark.parametrize("bring_home", ["mv $TMPDIR/history kept", "cp $TMPDIR/history ."])
async def test_so_are_records_in_scratch_that_are_bound_for_the_output(job, watched, bring_home):
    saved = None
    for start in (1, 2):
        (rank,) = await watched.start(1, saved, restart_marker="done")
        await rank.shell(f"echo {start} | tee $TMPDIR/history $TMPDIR/junk; echo > done")
        saved = await job.cut()
    await rank.shell(bring_home)
    assert [path.read_text() for path in (await job.fetch(await output_of(job))).glob("*.before-*")] == ["1\n"]


async def test_old_sets_that_the_program_removes_do_not_come_back_but_other_numbered_files_do(job, watched):
    (rank,) = await watched.start(1, restart_marker="set.*.done")
    for step in range(3):
        await rank.shell(f"rm -f set.{step - 2}.* fort.10; echo {step} | tee set.{step}.data fort.10")
        await rank.shell(f"echo {step} > {'fort.11' if step == 2 else f'hist.{step}'}; echo > set.{step}.done")
    (rank,) = await watched.start(1, await job.cut(), restart_marker="set.*.done")
    await rank.shell("rm set.1.* fort.* hist.1")
    copies = sorted(path.name for path in (await job.fetch(await output_of(job))).glob("*.before-*"))
    assert copies == ["fort.11.before-restart-1", "hist.1.before-restart-1"]


@pytest.mark.parametrize("then", ["chmod 444 m.$i", "touch -c -d 2020-01-01 m.$i", "ln m.$i l$i", "mkdir m.d$i"])
async def test_what_changes_no_content_leaves_a_marker_closed(watched, then):
    (a,) = await watched.start(1, restart_marker="m.*")
    await a.shell(f"for i in 1 2 3; do echo > m.$i; {then}; done")
    assert watched.verdicts == [True] * 3


@pytest.mark.parametrize(("harm", "whole"), [("echo 2 > tile.a", False), ("rm tile.a", False), ("true", True)])
async def test_a_set_is_passed_over_if_a_rank_on_another_node_has_harmed_it(job, watched, harm, whole):
    a, b, c = await watched.start(3, restart_marker="meta.*", markers_per_rank=1)
    await a.shell("echo 1 > tile.a; echo 1 > meta.a")
    await b.shell("echo 1 > tile.b; echo 1 > meta.b")
    await asyncio.gather(*(space.flush() for space in job.spaces))
    await b.shell(harm)
    await c.shell("echo 1 > meta.c")
    assert watched.verdicts == [whole]


@pytest.mark.parametrize(("offset", "whole"), [(0, False), (1, True)])
async def test_a_file_that_stays_open_belongs_to_its_ranks_share(watched, offset, whole):
    a, b = await watched.start(2, restart_marker="meta.*", markers_per_rank=1)
    await a("fd = os.open('state', os.O_RDWR | os.O_CREAT); os.write(fd, b'1'); Path('meta.a').write_text('1')")
    await a(f"os.pwrite(fd, b'2', {offset})")
    await b.shell("echo 1 > meta.b")
    assert watched.verdicts == [whole]


@pytest.mark.parametrize("write", ["echo 1 > {0}", "echo 1 > t{0}; mv t{0} {0}", "rm -f {0}; echo 1 > {0}"])
@pytest.mark.parametrize("writers_own", ["state.0", "unlike"])
async def test_a_set_is_passed_over_if_a_rank_with_no_marker_has_gone_on_to_the_next(watched, write, writers_own):
    a, b = await watched.start(2, restart_marker="done")
    for sets_of_b in (1, 2, 0, 1):
        for _ in range(sets_of_b):
            await b.shell(write.format("state.1"))
        await b.shell("for step in 1 2 3 4 5; do echo 1 > progress.1; done")
        await a.shell(f"for step in 1 2 3 4; do echo 1 > progress.0; done; {write.format(writers_own)}; echo > done")
    assert watched.verdicts == [True, False, True, True]


async def test_so_is_one_whose_shared_file_has_a_part_from_the_next(watched):
    a, b = await watched.start(2, restart_marker="done")
    part = "echo 1 | dd of=state bs=2 seek={} conv=notrunc status=none"
    for sets_of_b in (1, 2, 0, 1):
        for _ in range(sets_of_b):
            await b.shell(part.format(1))
        await a.shell(f"{part.format(0)}; echo > done")
    assert watched.verdicts == [True, False, True, True]


async def test_so_is_one_whose_shared_file_stays_open_on_one_node(job, watched):
    """The parts are neighbours, so two ranks' writes may come as one."""
    (a,) = await watched.start(1, ranks_per_node=2, restart_marker="done")
    b = await job.process(0, rank=1)
    for rank in (a, b):
        await rank("fd = os.open('state', os.O_RDWR | os.O_CREAT)")
    for sets_of_b in (1, 2, 0, 1):
        await a("os.pwrite(fd, b'1', 0)")
        for _ in range(sets_of_b):
            await b("os.pwrite(fd, b'1', 1)")
        await a("Path('done').write_text('1')")
    assert watched.verdicts == [True, False, True, True]


@pytest.mark.parametrize("writers_own", ["state.{}.0", "unlike"])
@pytest.mark.parametrize(("kept", "verdicts"), [(1, [True, False, False, True]), (2, [True] * 4)])
async def test_so_is_one_whose_numbered_file_has_been_removed_for_the_next(watched, writers_own, kept, verdicts):
    a, b = await watched.start(2, restart_marker="done")
    for step, steps_of_b in enumerate(([1], [2, 3], [4], []), 1):
        for each in steps_of_b:
            await b.shell(f"echo 1 > state.{each}.1; rm -f state.{each - kept}.1")
        await a.shell(f"rm -f {writers_own.format(step - kept)}; echo 1 > {writers_own.format(step)}; echo > done")
    assert watched.verdicts == verdicts


@pytest.mark.parametrize(
    "then", ["cat part.{0}.1 > part.{0}.0; rm part.{0}.1", "rm part.{1}.1", "[ {1} = 0 ] || rm part.{1}.1"]
)
async def test_numbered_pieces_that_are_merged_or_date_from_the_start_are_not_ahead(watched, then):
    a, b = await watched.start(2, restart_marker="done")
    await b.shell("echo 0 > part.0.1" if "{1}" in then else ":")
    for step in range(1, 5):
        await b.shell(f"echo 1 > part.{step}.1")
        await a.shell(f"{then.format(step, step - 1)}; echo > done")
    assert watched.verdicts[1:] == [True] * 3


@pytest.mark.parametrize("part", ["b'xx', 1000 + 10 * (2 * step + rank)", "bytes(99), 1000 + 100 * rank"])
async def test_the_headers_of_a_shared_history_or_state_are_not_ahead(watched, part):
    """As with HDF5, one header is also written when the file is made."""
    a, b = await watched.start(2, restart_marker="done")
    for rank in (a, b):
        await rank("fd = os.open('shared', os.O_RDWR | os.O_CREAT)")
    await b("os.pwrite(fd, b'x', 8)")
    for step in range(4):
        await b(f"os.pwrite(fd, b'x', 8), os.pwrite(fd, {part})", step=step, rank=1)
        await a(f"os.pwrite(fd, b'x', 16), os.pwrite(fd, {part}), Path('done').write_text('1')", step=step, rank=0)
    assert watched.verdicts[1:] == [True] * 3


async def test_an_open_restart_file_that_has_grown_once_is_still_guarded(watched):
    a, b = await watched.start(2, restart_marker="meta.*", markers_per_rank=1)
    await a("fd = os.open('state', os.O_RDWR | os.O_CREAT); os.write(fd, b'0 and the grid')")
    for before, after in (("0", "0"), ("os.write(fd, b'more')", "0"), ("os.pwrite(fd, b'1', 0)",) * 2):
        await a(f"{before}, Path('meta.a').write_text('1'), {after}")
        await b.shell("echo 1 > meta.b")
    assert watched.verdicts == [True, True, False]


@pytest.mark.parametrize("options", [{}, {"restart_files": "s*"}])
@pytest.mark.parametrize("writers_own", ["state.0", "unlike"])
async def test_a_rank_that_is_always_a_set_ahead_is_not_taken_to_have_begun_earlier(
    watched, monkeypatch, writers_own, options
):
    monkeypatch.setattr(awaited_writes, "LEAST_HOLD_S", 1e6)
    monkeypatch.setattr(awaited_writes, "LONGEST_HOLD_S", 1e6)
    a, b = await watched.start(2, restart_marker="done", **options)
    await b.shell("echo 1 > state.1")
    leads = watched.job.spaces[1]._markers._versions._awaited._leads
    for step in range(2, 7):
        writing = asyncio.create_task(b.shell(f"echo {step} > state.1"))
        while not writing.done() and not any(lead.held_s for lead in leads.values()):
            await asyncio.sleep(0.01)
        await a.shell(f"echo > {writers_own}; echo > done")
        await writing
    assert watched.verdicts == [False] * 5


@pytest.mark.parametrize("write", ["echo {0} > ice", "rm -f ice.*; echo {0} > ice.{0}0"])
@pytest.mark.parametrize(
    ("lead", "restart", "is_told"), [(1, "cat ice*", True), (1, "ls", False), (0, "cat ice*", False)]
)
async def test_a_job_says_so_if_a_restart_reads_a_file_that_always_led(job, watched, write, lead, restart, is_told):
    ocean, ice = await watched.start(2, restart_marker="done")
    await ice.shell(write.format(1) if lead else "true")
    for step in (2, 3, 4):
        await ice.shell(write.format(step))
        await ocean.shell("echo > done")
    _, ice = await watched.start(2, await job.cut(), restart_marker="done")
    await ice.shell(f"{restart}; {write.format(5)}")
    await output_of(job)
    assert ("it was a set ahead" in job.spaces[0].remark) == is_told


async def test_a_snapshot_that_another_node_also_wrote_at_the_start_is_not_ahead(watched):
    a, b = await watched.start(2, restart_marker="done")
    await b.shell("echo 0 > snapshot")
    for _ in range(3):
        await b.shell("echo 1 > snapshot")
        await a.shell("echo > done")
    assert watched.verdicts == [False, True, True]


@pytest.mark.parametrize(("name", "passed_over"), [("snapshot", 1), ("state.1", 2)])
async def test_a_file_that_was_also_written_at_the_start_is_not_ahead(job, watched, monkeypatch, name, passed_over):
    monkeypatch.setattr(awaited_writes, "LEAST_HOLD_S", 0.1)
    monkeypatch.setattr(awaited_writes, "LONGEST_HOLD_S", 1e6)
    (a,) = await watched.start(1, ranks_per_node=2, restart_marker="done")
    b = await job.process(0, rank=1)
    await b.shell(f"echo 0 > {name}")
    for _ in range(4):
        await b.shell(f"echo 1 > {name}")
        await a.shell("echo > done")
    assert watched.verdicts == [False] * passed_over + [True] * (4 - passed_over)


async def test_the_holds_of_ranks_that_write_in_turn_add_up(monkeypatch):
    clock_s, awaited, paths = [0.0], awaited_writes.AwaitedWrites(), {rank: b"state.%d" % rank for rank in (1, 2, 3)}

    async def pass_time(waiting, limit_s):
        waiting.close()
        clock_s[0] += limit_s

    monkeypatch.setattr(awaited_writes, "now_s", lambda: clock_s[0])
    monkeypatch.setattr(asyncio, "wait_for", pass_time)
    for sets in (1, 2, 3):
        for rank, path in paths.items():
            await awaited.on_closed(rank, path)
        awaited.on_whole_set(dict.fromkeys(paths.values(), sets + 1), [0])
    monkeypatch.undo()
    assert all(awaited.is_awaited(rank, path) for rank, path in paths.items())


async def test_nor_is_an_open_history_or_a_shared_file_that_was_also_written_at_the_start(watched):
    a, b = await watched.start(2, restart_marker="done")
    part = "echo 1 | dd of=state bs=2 seek={} conv=notrunc status=none"
    await a("fd = os.open('history', os.O_RDWR | os.O_CREAT); os.pwrite(fd, b'x', 8)")
    for step in range(4):
        await b.shell(part.format(2))
        await a.shell(part.format(1))
        if step:
            await a("os.pwrite(fd, b'x', 8), os.pwrite(fd, b'x', 4)")
            await a.shell(f"{part.format(0)}; echo > done")
    assert watched.verdicts == [True] * 3


async def test_an_open_history_may_get_a_new_header_after_the_marker(watched):
    a, b = await watched.start(2, restart_marker="meta.*", markers_per_rank=1)
    await a("fd = os.open('history', os.O_RDWR | os.O_CREAT); os.write(fd, b'0 first')")
    for _ in range(3):
        await a("Path('meta.a').write_text('1'); os.write(fd, b' record'); os.pwrite(fd, b'1', 0)")
        await b.shell("echo 1 > meta.b")
    assert watched.verdicts == [False, True, True]


@pytest.mark.parametrize("save", ["seq {} > series", "seq {} > new; mv new series"])
@pytest.mark.parametrize("lengths", [(1, 2), (1, 2, 3, 4), (1, 1, 2, 2, 3, 3)])
async def test_a_series_that_is_saved_whole_for_each_set_keeps_its_records(job, watched, save, lengths):
    saved = None
    for first in (10, 20, 30):
        (rank,) = await watched.start(1, saved, restart_marker="done")
        for length in lengths:
            await rank.shell(f"{save.format(f'{first + 1} {first + length}')}; echo > done")
        saved = await job.cut()
    files = sorted((await job.fetch(await output_of(job))).glob("series*"))
    assert [path.read_text().split()[0] for path in files] == ["31", "11", "21"]


@pytest.mark.parametrize("sets", [2, 4])
async def test_so_does_one_that_is_saved_under_each_sets_number(job, watched, sets):
    saved = None
    for first in (10, 20):
        (rank,) = await watched.start(1, saved, restart_marker="done.*")
        for step in range(first + 1, first + 1 + sets):
            await rank.shell(f"rm -f series.*; seq {first + 1} {step} > series.{step}; echo > done.{step}")
        saved = await job.cut()
    copies = (await job.fetch(await output_of(job))).glob("*.before-*")
    assert [path.name for path in copies] == [f"series.{10 + sets}.before-restart-1"]


async def copies_after(watched, runs, save, start="true", node=0):
    """Each run gives one version for each set."""
    saved = None
    for versions in runs:
        ranks = await watched.start(2, saved, restart_marker="done*")
        await ranks[1 - node].shell(f"{start} || true")
        for version in versions:
            await ranks[node].shell(f"{save.format(version)}; echo > done")
        saved = await watched.job.cut()
    output = await watched.job.fetch(await output_of(watched.job))
    return [path.read_text().strip("\0\n") for path in sorted(output.rglob("*.before-restart*"))]


@pytest.mark.parametrize(
    ("save", "node"),
    [
        ("echo {} > series", 0),
        ("echo {} > series; cat series", 1),
        ("echo {} > new; mv new series", 1),
        ("echo {} | dd of=series conv=notrunc status=none", 0),
        ("{{ echo {}; head -c 99999 /dev/zero; }} > series", 1),
    ],
)
@pytest.mark.parametrize("sets", [2, 4])
async def test_a_series_of_one_size_that_a_restart_begins_anew_keeps_its_records(watched, save, node, sets):
    runs = [
        [f"{count}:{records[: 2 * count]:-<8}" for count in range(1, sets + 1)] for records in ("aabbccdd", "eeffgghh")
    ]
    assert await copies_after(watched, runs, save, node=node) == [runs[0][-1]]


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize(
    "runs",
    [[("aaaa", "bbbb", "cccc", "ddddd"), ("eeee", "ffff", "gggg", "hhhhh")], [("a---", "ab--"), ("abc-", "abcd")]],
    ids=["grows twice", "is filled in"],
)
async def test_a_state_that_the_restart_reads_gets_no_copy(watched, runs, node):
    assert await copies_after(watched, runs, "echo {} > state", "cat state", node) == []


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("then", [("d--", "de-", "def"), ("d--",)])
async def test_a_series_of_one_size_is_kept_although_the_restart_reads_it(watched, then, node):
    assert await copies_after(watched, [("a--", "ab-", "abc"), then], "echo {} > series", "cat series", node) == ["abc"]


async def test_so_is_a_large_one_if_the_last_run_reaches_no_marker(job, watched):
    save = "Path('series').write_bytes(b''.join(bytes([n]) * 5000 for n in {}).ljust(99999, bytes(1)))"
    _, rank = await watched.start(2, restart_marker="done")
    for records in ([1], [1, 2], [1, 2, 3]):
        await rank(f"{save.format(records)}; Path('done').write_text('1')")
    _, rank = await watched.start(2, await job.cut(), restart_marker="done")
    await rank(f"Path('series').read_bytes(); {save.format([4])}")
    assert (await job.fetch(await output_of(job)) / "series.before-restart-1").exists()


@pytest.mark.parametrize("node", [0, 1])
async def test_a_long_state_in_text_whose_numbers_gain_digits_gets_no_copy(watched, node):
    runs = [
        [" ".join(str(step) * (8 + (at >= 40 - longer)) for at in range(40)) for step, longer in run]
        for run in ([(1, 0), (2, 0), (3, 3), (4, 7)], [(5, 0), (6, 0)])
    ]
    assert await copies_after(watched, runs, "echo {} > state", "cat state", node) == []


async def test_a_short_series_that_gains_words_is_kept_although_its_next_run_is_as_long(watched):
    runs = ("1", "2 1", "3 2 1", "4 3 2 1"), ("8 7 6 5",)
    assert await copies_after(watched, runs, "echo {} > series", "cat series") == ["4 3 2 1"]


@pytest.mark.parametrize("first", [("a", "a", "ab", "abc"), ("a", "a", "ba", "cba", "dcba")], ids=["last", "first"])
async def test_a_growing_series_is_kept_although_the_restart_reads_it(watched, first):
    assert await copies_after(watched, [first, ("x", "x")], "echo {} > series", "cat series") == [first[-1]]


@pytest.mark.parametrize(
    "save",
    [
        "yes {} | head -c 999999 > status",
        "echo month $(({} / 2)) > status",
        "echo {0} > rolling.$(({0} % 2))",
    ],
)
async def test_a_file_whose_same_bytes_change_again_and_again_gets_no_copy(watched, save):
    assert await copies_after(watched, [range(6), range(6, 9)], save, node=1) == []


@pytest.mark.parametrize("grid", ["0123456789" * 6, "0123456789" * 99], ids=["short", "long"])
async def test_a_growing_series_is_kept_although_it_shifts_a_larger_part_behind_it(watched, grid):
    runs = [[record * count + grid for count in (1, 2, 3, 4)] for record in ("abc", "xyz")]
    assert await copies_after(watched, runs, "echo {} > series", "cat series") == [runs[0][-1]]


async def test_a_set_whose_folder_is_rotated_gets_no_copy(watched):
    save = "mkdir new; echo {} > new/state; rm -rf old; [ ! -e last ] || mv last old; mv new last"
    assert await copies_after(watched, [range(5), range(5, 8)], save, "cat last/state", node=1) == []


async def test_a_set_is_passed_over_if_the_folder_of_a_share_has_been_renamed(watched):
    a, b = await watched.start(2, restart_marker="*/done", markers_per_rank=1)
    await a.shell("mkdir a; echo 1 > a/done; mv a old")
    await b.shell("mkdir b; echo 1 > b/done")
    assert watched.verdicts == [False]


async def test_a_marker_is_seen_through_a_link_inside_the_directory_even_a_new_one(job, watched):
    (job.inputs / "1/restart").mkdir(parents=True)
    (job.inputs / "RESTART").symlink_to("1/restart")
    (a,) = await watched.start(1, restart_marker="RESTART/done")
    await a.shell("echo > RESTART/done; mkdir 2; ln -sfn 2 RESTART; echo > RESTART/done; echo > 1/restart/done")
    assert watched.verdicts == [True, True]


def test_a_job_whose_pilots_all_end_before_its_marker_is_closed_says_so():
    scene = Scene()
    job = scene.submit(steps=5000, own_restarts=True)

    def names_the_marker():
        break_each_incarnation(scene, lambda member: member.break_off("its pilot ended", "network"))
        return "matches the restart marker" in (scene.status(job).reason or "")

    scene.until(names_the_marker, step_s=0.1)
    assert len(scene.status(job).incarnations) <= 6


@pytest.fixture
def no_marker_comes(monkeypatch):
    monkeypatch.setattr(parts.Workspace, "whole_set", lambda _: asyncio.get_running_loop().create_future())


def test_a_job_whose_marker_comes_in_no_pilots_life_fails_with_the_remedy(no_marker_comes):
    scene = Scene(wall_limit_s=40.0)
    job = scene.submit(steps=50_000, own_restarts=True)
    scene.until(lambda: scene.record(job).outcome, limit_s=600, step_s=0.5)
    assert scene.status(job).state == "failed" and "--checkpoint process" in scene.status(job).reason
    assert 4 <= len(scene.status(job).incarnations) <= 8


def test_a_job_whose_step_neither_ends_nor_can_be_saved_fails_and_names_it(monkeypatch):
    async def refuse(*_, **__):
        raise CannotCut("it has a socket open")

    async def ending(self, rank, real=RankProcesses.ending):
        return await (asyncio.get_running_loop().create_future() if rank == 2 else real(self, rank))

    async def spawn(self, phase, real=RankProcesses.spawn):
        if phase != "after":
            await real(self, phase)

    for name, stub in {"freeze": refuse, "ending": ending, "spawn": spawn}.items():
        monkeypatch.setattr(RankProcesses, name, stub)
    scene = Scene(wall_limit_s=40.0)
    job = scene.submit(ranks=2, steps=30, own_restarts=True, after=True)
    scene.until(lambda: scene.record(job).outcome, limit_s=600, step_s=0.5)
    assert scene.status(job).state == "failed" and "its `after` step has been begun again" in scene.status(job).reason


def test_one_that_only_loses_its_pilots_by_chance_goes_on(no_marker_comes):
    scene = Scene()
    job = scene.submit(steps=50_000, own_restarts=True)
    for _ in range(12):
        scene.until(lambda: scene.record(job).run and scene.record(job).run.is_live and scene.record(job).run.asked_cut)
        scene.kill_pilots()
        scene.until(lambda: not scene.record(job).run.is_live)
    assert scene.record(job).outcome is None and scene.record(job).unsaved_s > 0
