"""A fetch plans from what the directory holds now, and harms nothing of the user's."""

import mmap
import os
import stat
import subprocess

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_fetching import Killed
from tests.client.test_fetching_at_random import killed_at
from towline.chains.tree_join import Output
from towline.client.fetching import commit, folders
from towline.store.tree import Extent


def mode_of(path):
    return stat.S_IMODE(path.stat().st_mode)


async def test_a_renamed_input_stays_as_it_was_and_apart_from_the_result(top):
    job = await played(top, "echo initial | tee a b", "mv a changed; echo final > changed; mv b moved")
    await job.fetch()
    assert files_in(job.directory) == {"a": "initial", "b": "initial", "changed": "final", "moved": "initial"}
    assert {path.stat().st_nlink for path in job.directory.iterdir()} == {1}


async def test_a_second_fetch_keeps_a_file_that_took_the_place_of_a_link(top):
    job = await played(top, "echo old > ../spinup; ln -s ../spinup restart", "rm restart; echo final > restart")
    await job.fetch()
    await job.fetch()
    assert files_in(top) == {"spinup": "old", "run/restart": "final"}


async def test_a_name_that_moves_on_to_the_next_file_leaves_the_last_alone(top):
    job = await played(top, "", "echo 1 > r1; ln r1 latest; echo 1 > log", "echo 2 > r2; ln -f r2 latest; echo 2 > log")
    await job.fetch(0, top / "out")
    (top / "backup").hardlink_to(top / "out/log")
    await job.fetch(1, top / "out")
    assert files_in(top) == {"out/r1": "1", "out/r2": "2", "out/latest": "2", "out/log": "2", "backup": "1"}
    assert (top / "out/latest").samefile(top / "out/r2")


async def test_an_input_that_is_rotated_after_a_fetch_keeps_its_inode_under_its_new_name(top):
    job = await played(top, "echo spinup > r", "chmod 600 r", "mv r old; echo final > r")
    inode = (top / "run/r").stat().st_ino
    await job.fetch(0)
    await job.fetch(1)
    assert files_in(top) == {"run/old": "spinup", "run/r": "final"}
    assert (top / "run/old").stat().st_ino == inode


@pytest.mark.parametrize("mirrors", [False, True])
async def test_a_links_target_is_written_again_by_each_fetch(top, mirrors):
    job = await played(top, "echo start > ../r; ln -s ../r r", "echo halfway > r", "echo the end > r")
    await job.fetch(0)
    await job.fetch(1, mirrors=mirrors)
    await job.fetch(1)
    assert files_in(top) == {"r": "the end", "run/r": "-> ../r"}


async def test_a_link_that_gives_way_to_the_jobs_version_is_named(top):
    job = await played(top, "echo old > ../best; ln -s ../best best", "echo new > best")
    job.inputs.paths.shared_targets = job.inputs.paths.targets
    await job.fetch()
    assert files_in(top) == {"best": "old", "run/best": "new"}
    (note,) = job.notes
    assert f"{top}/run/best is no longer a link" in note and f"target {top}/best was left alone" in note


@pytest.mark.parametrize(
    ("patterns", "expected"),
    [
        ({"exclude": ["*.tmp"]}, {"scratch/h.nc", "run/days/1.nc"}),
        ({"include": ["output/*.nc"]}, {"scratch/h.nc"}),
        ({"include": ["history/*.nc"]}, {"run/days/1.nc"}),
        ({"exclude": ["output", "days"]}, set()),
    ],
)
async def test_patterns_match_the_paths_through_links(top, patterns, expected):
    script = "mkdir days; ln -s days history; echo 1 | tee output/h.nc output/x.tmp days/1.nc"
    job = await played(top, "mkdir ../scratch; ln -s ../scratch output", script)
    await job.fetch(**patterns)
    assert {name for name, text in files_in(top).items() if text == "1"} == expected


@pytest.mark.parametrize(("excluded", "kept"), ["ab", "ba"])
async def test_a_changed_target_comes_under_the_link_that_is_not_excluded(top, excluded, kept):
    job = await played(top, "echo old > ../t; ln -s ../t a; ln -s ../t b", "echo new > a")
    await job.fetch(to=top / "out", exclude=[excluded])
    assert files_in(top / "out") == {kept: "new"}


async def test_results_above_the_inputs_turn_nothing_into_a_link_to_itself_or_to_a_newer_file(top):
    first = await played(top, "", "mkdir data; echo old | tee grid restart data/kept data/changed", directory="prep")
    await first.fetch(to=top)
    links = "ln -s ../grid grid; ln -s ../restart initial; ln -s ../data data; ln -s ../absent absent"
    second = await played(top, links, "echo newer | tee restart data/changed", name="2")
    second.inputs.had = [1]
    for _ in range(2):
        assert await second.fetch(to=top) == []
        results = {name: text for name, text in files_in(top).items() if not name.startswith("run/")}
        assert results == dict.fromkeys(["grid", "initial", "data/kept"], "old") | dict.fromkeys(
            ["restart", "data/changed"], "newer"
        )


@pytest.mark.parametrize("text", ["results/final", "$PWD/results/final", "results/latest"])
async def test_a_link_into_the_earlier_results_leads_to_what_the_job_read(top, text):
    setup = f"mkdir results; echo old | tee results/final results/other; ln -s final results/latest; ln -s {text} start"
    job = await played(top, setup, "echo new > final")
    await job.fetch(to=(out := top / "run/results"))
    assert ((out / "start").read_text(), (out / "final").read_text()) == ("old\n", "new\n")
    assert not (out / "results/other").exists()


async def test_a_folder_keeps_the_mode_that_the_user_gave_it(top):
    job = await played(top, "", "mkdir -m 755 mine made closed", "chmod 750 mine made closed")
    shell(top, "mkdir out; mkdir -m 700 out/mine")
    await job.fetch(0, out := top / "out")
    (out / "closed").chmod(0o700)
    await job.fetch(1, out)
    assert [mode_of(out / name) for name in ("mine", "made", "closed")] == [0o700, 0o750, 0o700]


async def test_a_result_that_the_user_made_private_stays_so_in_the_next_jobs_version(top):
    first, second = await played(top, "", "echo 1 > f"), await played(top, "", "echo 2 > f", name="2")
    second.inputs.had = [1]
    await first.fetch(to=top / "out")
    (top / "out/f").chmod(0o600)
    await second.fetch(to=top / "out")
    assert (files_in(top / "out"), mode_of(top / "out/f")) == ({"f": "2"}, 0o600)


async def test_the_jobs_chmod_of_a_submitted_folder_is_made_once(top):
    job = await played(top, "mkdir -m 750 d", "chmod 755 d")
    await job.fetch()
    assert mode_of(top / "run/d") == 0o755
    (top / "run/d").chmod(0o700)
    await job.fetch()
    assert mode_of(top / "run/d") == 0o700


async def test_a_fetch_that_is_killed_anywhere_still_sets_each_mode_and_owns_its_folders(top):
    job = await played(top, "echo 1 > secret", "chmod 600 secret; mkdir -m 750 d; echo 1 > d/a", "rm -r d; echo 2 > d")
    for calls in range(20):
        with killed_at(calls):
            await job.fetch(0)
        await job.fetch(0)
        assert (mode_of(top / "run/secret"), mode_of(top / "run/d")) == (0o600, 0o750)
        assert await job.fetch(1) == []
        shell(top, "rm -r run/d $XDG_STATE_HOME; chmod 644 run/secret")


async def test_an_edit_between_the_two_versions_is_kept_after_a_kill(top, monkeypatch):
    job = await played(top, "echo dt=10 steps=100 > nml", "echo dt=20 steps=200 > nml")

    def die(*_):
        raise Killed

    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(commit, "_change_in_place", die)
        await job.fetch()
    shell(job.directory, "echo dt=20 steps=100 > nml; touch -d tomorrow nml")
    await job.fetch()
    assert files_in(job.directory) == {"nml": "dt=20 steps=200", "nml.yours": "dt=20 steps=100"}


@pytest.mark.parametrize("is_edited", [False, True])
async def test_an_edit_that_moves_no_time_is_seen_though_the_earlier_job_is_gone(top, is_edited):
    first, second = await played(top, "", "echo first > f"), await played(top, "", "echo later > f", name="2")
    second.inputs.had = [1]
    (out := top / "out").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", out], check=True)
    try:
        await first.fetch(to=out)
        with (out / "f").open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            data[:5] = data[:5].replace(b"first", b"yours" if is_edited else b"first")
        await second.fetch(to=out)
        assert files_in(out) == {"f": "later"} | ({"f.yours": "yours"} if is_edited else {})
    finally:
        subprocess.run(["umount", "-l", out], check=True)


async def test_no_draft_is_left_when_the_folders_get_their_modes(top, monkeypatch):
    job = await played(top, "mkdir d; echo old > d/r", "echo newer > d/r; chmod 555 d")
    finish, held = folders.Folders.finish, []
    monkeypatch.setattr(folders.Folders, "finish", lambda self: (held.extend(os.listdir(top / "run/d")), finish(self)))
    await job.fetch(mirrors=True)
    assert (held, mode_of(top / "run/d")) == (["r"], 0o555)


async def test_a_filled_template_whose_content_the_job_left_alone_is_not_written(top):
    job = await played(top, "echo 5 > go", "chmod +x go")
    job.inputs.supplied = [0]
    shell(job.directory, "echo {visc} > go")
    assert await job.fetch(mirrors=True) == await job.fetch() == []
    assert files_in(job.directory) == {"go": "{visc}"}


async def test_the_values_that_were_filled_in_for_an_earlier_job_are_replaced(top):
    for value in "12":
        job = await played(top, f"cp -p data ../was || true; echo {value} > data", "true", name=value)
        job.inputs.supplied = [0]
        shell(job.directory, "mv ../was data || rm data")
        await job.fetch()
        assert files_in(job.directory) == {"data": value}


@pytest.mark.parametrize("mirrors", [False, True])
async def test_a_rerun_writes_the_target_that_its_first_try_wrote(top, mirrors):
    setup = "echo start > ../r; ln ../r ../twin; ln -s ../r r"
    first = await played(top, setup, "echo halfway > r", name="1 0.5 inputs")
    second = await played(top, "", "echo the end > r", name="2 0.7 inputs")
    await first.fetch(mirrors=mirrors)
    await second.fetch(rerun_of={second.name: ["1"]})
    assert files_in(top) == {"r": "the end", "twin": "the end", "run/r": "-> ../r"}


@pytest.mark.parametrize("to", ["run", "elsewhere"])
@pytest.mark.parametrize("then", ["ln -s old out; touch out/a.nc", "mkdir new; ln -s new out; touch out/a.nc"])
async def test_a_pattern_loses_nothing_of_a_folder_that_the_job_moved(tmp_path, to, then):
    for calls in [*range(0, 24, 2), 10**9]:
        top = tmp_path / str(calls) / "top"
        job = await played(top, "mkdir out; echo mine > out/notes", "echo 1 > out/log", f"mv out old; {then} old/x")
        await job.fetch(0, top / to)
        with killed_at(calls):
            await job.fetch(1, top / to, include=["*.nc"])
        await job.fetch(1, top / to, include=["*.nc"])
        found = files_in(top / to)
        assert (found.get("old/notes"), found.get("old/log"), found.get("old/x")) == ("mine", "1", None), calls


async def test_a_result_that_was_overwritten_here_comes_again_and_an_edited_input_stays(top):
    job = await played(top, "echo input > deck", "echo result | tee out touched")
    shell(job.directory, "rm deck")
    await job.fetch()
    shell(job.directory, "echo mine | tee out deck; touch -d tomorrow touched")
    for _ in range(2):
        await job.fetch()
        assert files_in(job.directory) == {"deck": "mine", "out": "result", "out.yours": "mine", "touched": "result"}


async def test_the_mode_that_a_killed_fetch_set_does_not_pass_to_a_name_that_the_job_replaced(tmp_path):
    for calls in range(16):
        top = tmp_path / str(calls) / "top"
        job = await played(top, "touch a; chmod 644 a; ln a b", "echo 1 > a", "sed -i s/1/22/ b; chmod 755 a")
        await job.fetch(0)
        with killed_at(calls):
            await job.fetch()
        await job.fetch()
        assert (mode_of(top / "run/a"), mode_of(top / "run/b")) == (0o755, 0o644), calls


@pytest.mark.parametrize(("script", "kept"), [("true", "newer"), ("cp -p a t; echo job >a; touch -r t a; rm t", "job")])
async def test_an_input_that_a_delivery_has_cut_into_other_pieces_is_not_the_jobs_work(top, script, kept):
    job = await played(top, "echo old >a", script)
    [file] = [each for each in job.versions[-1].entries if each.path == b"a"]
    file.extents = [Extent(at, 2, file.extents[0].chunk, at) for at in (0, 2)]
    shell(job.directory, "echo newer >a")
    await job.fetch(mirrors=True, whole=[job.versions[-1].entries.index(file)])
    assert files_in(job.directory)["a"] == kept
    assert Output.of(job.versions[-1], job.inputs).is_as_submitted(file) == (kept == "newer")
