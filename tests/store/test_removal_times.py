"""A job's output says when it removed each input, so that a follower can tell whether the user wrote there later."""

import stat

import pytest

from tests.store.followed_jobs import TOP, Queue
from tests.support.job_graphs import clock
from towline.pilot.files.replica.changes import Created, Removed, Renamed
from towline.pilot.files.replica.model import Model
from towline.pilot.files.replica.uses import Uses
from towline.store.paged.names import FIRST_INPUT_ID, MOST_INPUTS, ROOT, TOPS, UNLINKED, WORK
from towline.store.tree import Sights

FOLDER, FILE, MADE = FIRST_INPUT_ID, FIRST_INPUT_ID + 1, MOST_INPUTS + 1


def play(step, model):
    if step == "rm":
        model.change_names(Removed(FILE, FOLDER, b"a", next(clock)))
    elif step == "make and rm":
        model.change_names(Created(MADE, FOLDER, b"a", stat.S_IFREG, next(clock)))
        model.change_names(Removed(MADE, FOLDER, b"a", next(clock)))
    elif step == "mv folder":
        model.change_names(Renamed(FOLDER, WORK, b"d", WORK, b"e", next(clock)))
    else:
        model.change_names(Created(MADE, FOLDER, b"other", stat.S_IFREG, next(clock)))


@pytest.mark.parametrize(
    ("steps", "stays"),
    [
        (["rm", "user"], True),
        (["rm", "user", "make another"], True),
        (["user", "rm"], False),
        (["rm", "user", "make and rm"], False),
        (["rm", "user", "mv folder"], False),
    ],
)
def test_a_follower_gets_your_file_if_you_wrote_it_after_its_last_removal(steps, stays):
    queue, inodes = Queue(), {}
    job = queue.submit(("remove", "d/a", ""))
    uses = Uses(model := Model(inodes, inodes.get))
    uses.directory, uses.keeps_reads = TOP, True
    for id, parent, name in (WORK, ROOT, TOPS[WORK]), (UNLINKED, ROOT, TOPS[UNLINKED]), (FOLDER, WORK, b"d"):
        model.change_names(Created(id, parent, name, stat.S_IFDIR, 0))
    model.change_names(Created(FILE, FOLDER, b"a", stat.S_IFREG, 0))
    for step in steps:
        queue.directory.rewrite("d/a", "mine") if step == "user" else play(step, model)
    job.result.sights, job.run.ended_ns = uses.sights_so_far(), next(clock)
    assert queue.submit(after=[job]).read("d/a") == (["mine"] if stays else None)


def follower_of_a_removal_of_appended_lines(meanwhile):
    """What it reads, if that is done to the directory between the removal and its job's end."""
    queue = Queue()
    first = queue.submit(("append", "d/a", "row"))
    job = queue.submit(("remove", "d/a", ""), after=[first])
    job.result.sights = Sights({}, removed={TOP + b"/d/a": next(clock)})
    meanwhile(queue, first)
    job.run.ended_ns = next(clock)
    return queue.submit(after=[job]).read("d/a")


def test_a_follower_gets_a_table_that_you_began_anew_while_its_remover_ran():
    def write(queue, first):
        queue.bring_back(first, ("append", "d/a", "row"))
        queue.directory.rewrite("d/a", "mine")

    assert follower_of_a_removal_of_appended_lines(write) == ["mine"]
