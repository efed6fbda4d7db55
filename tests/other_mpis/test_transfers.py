"""Each way to move data between ranks gives the right numbers, also on the paths that libraries keep for networks."""

import sys
from pathlib import Path

import pytest

from tests.other_mpis.installations import MPIS, Mpi
from tests.support.command import Command, shared_home

__all__ = ["shared_home"]

_BIN = Path(sys.executable).parent
LIBRARIES = MPIS | {"mpich": Mpi({".c": [_BIN / "mpicc"]}, [_BIN / "mpiexec", "-hosts", "127.0.0.1", "-iface", "lo"])}
PARTS = ["messages", "accesses", "swaps", "unaligned", "pairs", "attachments", "watches", "spins", "threads", "forcing"]
PUT, RGET, ADD, RFETCH_ADD = 0, 3, 4, 8
NEARLY_FULL = """
from mpi4py import MPI
world, block, count = MPI.COMM_WORLD, bytearray(8000), 5000
if world.rank:
    used_kb = int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0])
    state = b"x" * ((880 << 20) - (used_kb << 10))
for _ in range(0 if world.rank else count):
    world.Send(block, 1)
world.Barrier()
for _ in range(count if world.rank else 0):
    world.Recv(block, 0)
if world.rank:
    print("done")
"""


@pytest.fixture
def user(shared_home, tmp_path):
    (tmp_path / "run").mkdir()
    return Command(shared_home, tmp_path / "run")


@pytest.mark.parametrize("name", LIBRARIES)
def test_every_transfer(user, tmp_path, name):
    LIBRARIES[name].build("transfers.c", user.cwd, "-pthread")
    (tmp_path / "forcing").write_text("abcdef")
    (user.cwd / "own:forcing").write_text("abcdef")
    done = user("run", "-n", 3, "--env", f"FORCING={tmp_path}/forcing", "--", "./model", *PARTS)
    assert done.stdout.splitlines() == PARTS
    assert not list(tmp_path.glob("*forcing?*"))


def test_the_program_expects_what_stock_gives(tmp_path):
    LIBRARIES["mpich"].build("transfers.c", tmp_path / "in", "-pthread")
    parts = ["messages", "accesses", "swaps", "unaligned"]
    assert LIBRARIES["mpich"].run(tmp_path / "in", 2, "./model", *parts)[0].splitlines() == parts


@pytest.mark.parametrize(
    ("name", "call", "side"),
    [
        ("mpich", PUT, "ABOVE"),
        ("mpich", RGET, "BELOW"),
        ("mpich", ADD, "BELOW"),
        ("mpich", RFETCH_ADD, "ABOVE"),
        ("openmpi4", PUT, "BELOW"),
        ("openmpi5", RFETCH_ADD, "BELOW"),
    ],
)
def test_an_access_with_holes_one_byte_outside_the_window_ends_the_job(user, name, call, side):
    LIBRARIES[name].build("transfers.c", user.cwd, "-pthread")
    done = user("run", "-n", 2, "--env", f"CALL={call}", "--env", f"{side}=1", "--", "./model", "outside", status=1)
    assert done.stdout == "up to the edge\n"
    assert "a one-sided call reaches outside the window of rank" in done.stderr


@pytest.mark.parametrize("name", ["mpich", "openmpi5"])
def test_a_script_finds_each_ranks_place_in_its_cell(user, name):
    LIBRARIES[name].build("transfers.c", user.cwd, "-pthread")
    mpich, open_mpi = (
        "$PMI_RANK $MPI_LOCALRANKID $MPI_LOCALNRANKS",
        "$PMIX_RANK $OMPI_COMM_WORLD_NODE_RANK $OMPI_WORLD_LOCAL_SIZE",
    )
    user.script("go.sh", f"echo {mpich if name == 'mpich' else open_mpi}; exec ./model")
    done = user("run", "-n", 3, "--ranks-per-cell", 2, "--", "./go.sh")
    assert sorted(done.stdout.splitlines()) == ["0 0 2", "1 1 2", "2 0 1"]


def test_a_flood_is_held_back_near_the_end_of_memory_but_not_for_ever(user):
    LIBRARIES["mpich"].build("transfers.c", user.cwd, "-pthread")
    run = "run", "-n", 2, "--memory-per-rank", "80M", "--", "sh", "-c"
    assert user(*run, "export GO=$TMPDIR/go; (sleep 9; touch $GO) & ./model flood").stdout == "flood\n"
    impatient = "GO=never TOWLINE_FLOOD_BYTES=0 TOWLINE_FLOOD_PATIENCE=2 ./model flood"
    assert "rank 1 ran out of memory" in user(*run, impatient, status=1).stderr


def test_the_thread_sanitizer_finds_no_race_with_a_put(user):
    LIBRARIES["mpich"].build("transfers.c", user.cwd, "-pthread", "-fsanitize=thread")
    assert user("run", "-n", 2, "--env", "SINGLE=1", "--", "./model", "busy").stdout == "busy\n"


def test_a_rank_with_little_memory_left_still_buffers_what_fits(user):
    (user.cwd / "m.py").write_text(NEARLY_FULL)
    assert user("run", "-n", 2, "--memory-per-rank", "1000M", "--", sys.executable, "m.py").stdout == "done\n"
