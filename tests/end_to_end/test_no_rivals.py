"""What the user and the polls do beside a chain fails a job only if that has really used a stale version."""

import sys

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


def after(jobs, earlier, script):
    return jobs.sh(f"sbatch --parsable -d afterok:{earlier} --wrap '{script}; true'")


@pytest.mark.parametrize("meanwhile", ["squeue", "chmod -R g+w .", "touch obs"])
def test_a_file_that_a_chain_hands_on_is_not_stale(jobs, meanwhile):
    first = jobs.submit("echo 1 >>obs")
    third = after(jobs, second := after(jobs, first, f"{GATE}; echo 2 >>obs"), "cat obs")
    jobs.await_end(first), jobs.sh(meanwhile), jobs.let_end(second)
    assert jobs.outcome(jobs.await_end(third)) == ("COMPLETED", "")


def test_a_follower_does_not_miss_the_users_copy_of_a_file_that_was_put_and_used_up(jobs):
    second = after(jobs, first := jobs.submit(f"touch began; {GATE}"), "test -e go")
    jobs.await_file(first, "began"), jobs.sh("touch go"), jobs.towline("put", first, "go")
    assert jobs.outcome(jobs.await_end(second)) == ("COMPLETED", "")


def test_rows_that_a_fetch_has_brought_are_not_stale(jobs):
    for job in [jobs.submit(f"echo {row} >>obs") for row in "ab"]:
        jobs.towline("fetch", jobs.await_end(job), ".")
    assert jobs.outcome(jobs.await_end(jobs.submit("cat obs"))) == ("COMPLETED", "")


@pytest.mark.parametrize("change", ["mv ../m1/data ../old; mv ../new ../m1/data", "echo newer >data/wind"])
def test_a_swapped_folder_and_an_edit_of_a_fetched_file_are_the_users_changes(jobs, change):
    jobs.towline("fetch", jobs.await_end(jobs.submit("mkdir m1/data; echo old >m1/data/wind")), ".")
    jobs.sh("mkdir new; echo newer >new/wind")
    reader = jobs.sh(f"cd m1; sbatch --parsable -o ../m1/log --wrap '{GATE}; cat data/wind'; {change}")
    assert jobs.outcome(jobs.let_end(reader))[0] == "FAILED"
    assert "/data/wind as it was at its submission" in jobs.sh("cat m1/log")


def test_a_touch_does_not_make_a_polled_file_the_users(jobs):
    first = jobs.submit("echo 1 >>obs")
    third = after(jobs, second := after(jobs, first, f"{GATE}; echo 2 >>obs"), "cat obs")
    jobs.outcome(first), jobs.sh("touch obs"), jobs.let_end(second)
    assert jobs.outcome(jobs.await_end(third)) == ("COMPLETED", "")


@pytest.mark.parametrize(("change", "status"), [("chmod -R g+w .", 0), ("rm obs; echo again >obs", 1)])
def test_a_new_mode_does_not_put_back_what_a_leg_has_removed(jobs, change, status):
    second = after(jobs, first := jobs.submit("rm obs"), f"{GATE}; test -e obs")
    jobs.await_end(first), jobs.sh(change)
    jobs.towline("wait", jobs.let_end(second), status=status)


def test_a_polled_file_that_the_next_leg_has_removed_is_not_missed(jobs):
    second = after(jobs, first := jobs.submit("touch flag"), "rm flag")
    third = after(jobs, second, f"{GATE}; test -e flag")
    jobs.await_end(second), jobs.outcome(first)
    assert jobs.outcome(jobs.let_end(third)) == ("COMPLETED", "")


@pytest.mark.parametrize(
    ("how", "is_module", "rows"),
    [
        ("position='append'", False, "old 1 2 1 2"),
        ("access='APPEND'", True, "old 1 2 1 2"),
        ("position='asis'", False, ""),
    ],
)
def test_fortran_appends_to_an_old_table_and_a_new_one(jobs, how, is_module, rows):
    adds = "".join(f"open(9, file='{name}', {how}); write(9, '(a)') row; close(9)\n" for name in ("obs", "new"))
    source = f"subroutine add\ncharacter row\ncall getenv('ROW', row)\n{adds}end\ncall add\nend\n"
    (jobs.towline.cwd / "add.f90").write_text(source)
    jobs.sh(f"gfortran {'-shared -fPIC' * is_module} add.f90 -o add")
    (jobs.towline.cwd / "add.py").write_text("import ctypes; ctypes.CDLL('./add').add_()")
    call = f"{sys.executable} -S add.py" if is_module else "./add"
    first, second = jobs.submit(f"ROW=1 {call}"), jobs.submit(f"{GATE}; ROW=2 {call}")
    assert jobs.outcome(first) == ("COMPLETED", "")
    assert jobs.outcome(jobs.let_end(second))[0] == ("COMPLETED" if rows else "FAILED")
    assert not rows or jobs.sh("cat obs new").split() == rows.split()


@pytest.mark.parametrize(
    ("start", "end", "rows"), [("open(9, file='obs'); write(9, *) 0; close(9)", "", None), ("", "endfile(9)", 2)]
)
def test_fortran_appends_only_from_that_open_on_and_may_end_with_endfile(jobs, start, end, rows):
    name = "obs" if rows else "new"
    source = f"{start}\nopen(9, file='obs', position='append'); write(9, *) 7; {end}\nend\n".replace("obs", name)
    (jobs.towline.cwd / "add.f90").write_text(source)
    jobs.sh("gfortran add.f90 -o add")
    first, second = jobs.submit("./add"), jobs.submit(f"{GATE}; ./add")
    assert jobs.outcome(first) == jobs.outcome(jobs.let_end(second)) == ("COMPLETED", "")
    assert jobs.sh(f"cat {name}").split().count("7") == (rows or 1)


def test_fortran_streams_that_are_written_from_their_first_byte_are_not_joined(jobs):
    opens = "open(9, file='new', access='stream', form='formatted', position='append')"
    (jobs.towline.cwd / "add.f90").write_text(f"{opens}\nwrite(9, *, pos=1) 7\nend\n")
    jobs.sh("gfortran add.f90 -o add")
    first, second = jobs.submit("./add"), jobs.submit(f"{GATE}; ./add")
    assert jobs.outcome(first) == ("COMPLETED", "")
    jobs.outcome(jobs.let_end(second))
    assert jobs.sh("cat new").split() == ["7"]


@pytest.mark.parametrize(
    ("steps", "rows"),
    [
        ("rewind(9); write(9, *) 7", 1),
        ("backspace(9); write(9, *) 7", 1),
        ("write(9, *) 7; rewind(9); read(9, *) i", 2),
        ("rewind(9); close(9); open(9, file='new', position='append'); write(9, *) 7", 2),
    ],
)
def test_fortran_does_not_append_to_an_empty_file_that_it_has_rewound(jobs, steps, rows):
    (jobs.towline.cwd / "add.f90").write_text(f"open(9, file='new', position='append')\n{steps}\nend\n")
    jobs.sh("gfortran add.f90 -o add")
    first, second = jobs.submit("./add"), jobs.submit(f"{GATE}; ./add")
    assert jobs.outcome(first) == jobs.outcome(jobs.let_end(second)) == ("COMPLETED", "")
    assert jobs.sh("cat new").split() == ["7"] * rows
