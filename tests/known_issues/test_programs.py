"""Programs that do otherwise than under `mpiexec`. Each site has one node."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.known_issues.runner import known_issue
from tests.other_mpis.installations import MPIS
from tests.support.lab import site, trace, wait_until
from tests.support.scenario import compile_into
from towline.client import Job

PROGRAMS = Path(__file__).with_name("programs")


@pytest.fixture
def two_sites(start_lab, tmp_path):
    (tmp_path / "gates").mkdir()

    def start(slots=1):
        sites = (site(name, slots_per_node=slots, node_limit=1, max_nodes_per_pilot=1) for name in ("east", "west"))
        return start_lab(trace(*sites), stores=1, gateways=1, shared=[str(tmp_path / "gates")])

    return start


def prints_right(lab, directory, source, ranks=2, compiler="mpicc.mpich"):
    command = compile_into(directory, compiler, PROGRAMS / source, "-w")
    done = lab.towline("run", "-n", ranks, *command, cwd=directory, check=False, timeout_s=150)
    assert "begun" in done.stderr, done.stderr
    return done.stdout == "right\n"


def runs_right(towline, *words):
    command = [towline.program, "run", *map(str, words)]
    done = subprocess.run(command, cwd=towline.cwd, env=towline.env, input="", capture_output=True, text=True)
    assert "begun" in done.stderr, done.stderr
    return done.stdout == "right\n"


def start(lab, directory, script, *options):
    """Returns the job's id once the script has made the file `begun`."""
    directory.mkdir(exist_ok=True)
    submitted = lab.towline("submit", "--json", "-n", 1, *options, "--", "bash", "-c", script, cwd=directory)
    [job] = json.loads(submitted.stdout)["jobs"]
    wait_until(lambda: "begun" in lab.towline("ls", job, check=False).stdout)
    return job


def output_after_move(lab, job, gate):
    lab.towline("checkpoint", job)
    lab.kill(pilot := lab.wait_for_pilot().id)
    wait_until(lambda: all(each.id != pilot or not each.processes for each in lab.state().pilots))
    gate.touch()
    lab.towline("wait", job, "--timeout", "120s")
    assert "from checkpoint" in lab.towline("history", job).stdout
    return lab.towline("logs", job).stdout


def prints_right_after_move(lab, directory, source):
    [program] = compile_into(directory, "mpicc.mpich", PROGRAMS / source, "-w")
    gate = directory.with_name("gates") / "go"
    job = start(lab, directory, program, "--env", f"GATE={gate}", "--env", f"TOWLINE_WRITABLE={gate.parent}")
    return output_after_move(lab, job, gate) == "right\n"


@known_issue("busy-epoll-repeats-an-edge")
def test_a_move_repeats_no_edge_of_an_epoll_whose_watches_have_the_same_data(two_sites, tmp_path):
    return prints_right_after_move(two_sites(), tmp_path / "in", "busy_epoll.c")


@known_issue("shared-robust-mutex-stays-locked")
def test_a_process_that_is_killed_after_a_move_frees_its_robust_mutex(two_sites, tmp_path):
    return prints_right_after_move(two_sites(), tmp_path / "in", "shared_mutex.c")


@known_issue("collective-waits-for-neighbour")
def test_a_broadcast_does_not_wait_for_another_rank_of_the_node(two_sites, tmp_path):
    return prints_right(two_sites(slots=2), tmp_path / "in", "late_neighbour.c", ranks=4, compiler="mpicc.openmpi")


@known_issue("long-flood-runs-out-of-memory")
def test_a_flood_is_held_back_for_as_long_as_its_receiver_waits_for_another_rank(towline):
    [model] = compile_into(towline.cwd, "mpicc.mpich", PROGRAMS / "slow_third_rank.c", "-w")
    script = f"TOWLINE_FLOOD_BYTES=0 TOWLINE_FLOOD_PATIENCE=2 {model}"  # at the end of its memory, for 2 s and not 600
    return runs_right(towline, "-n", 3, "--memory-per-rank", "80M", "--", "sh", "-c", script)


@known_issue("open-mpi-cannot-connect")
def test_ranks_connect_through_a_port_under_open_mpi(towline):
    return runs_right(towline, "-n", 2, *compile_into(towline.cwd, "mpicc.openmpi", PROGRAMS / "port.c", "-w"))


@known_issue("intel-runs-out-of-communicators")
def test_a_program_of_intel_mpi_holds_three_thousand_communicators(towline):
    MPIS["intel"].build(PROGRAMS / "many_communicators.c", towline.cwd)
    return runs_right(towline, "-n", 1, "./model")


@known_issue("scatter-with-room-aborts")
def test_an_iscatter_and_an_uneven_alltoall_may_have_spare_room(towline):
    MPIS["intel"].build(PROGRAMS / "spare_room.c", towline.cwd)
    return runs_right(towline, "-n", 4, "./model")


@known_issue("intel-long-send-waits-for-receive")
def test_the_wait_for_a_long_isend_ends_before_its_receive_under_intel_mpi(towline):
    MPIS["intel"].build(PROGRAMS / "long_sends.c", towline.cwd)
    return runs_right(towline, "-n", 2, "./model")


@known_issue("intel-aliased-collective-is-accepted")
def test_a_sum_whose_input_is_its_output_is_an_error_under_intel_mpi(towline):
    MPIS["intel"].build(PROGRAMS / "same_buffer.c", towline.cwd)
    return runs_right(towline, "-n", 2, "./model")


@known_issue("logical-accumulate-of-reals-aborts")
def test_a_logical_accumulate_takes_a_real_type(two_sites, tmp_path):
    return prints_right(two_sites(), tmp_path / "in", "logical_accumulate.c")


def test_ranks_at_two_sites_join_through_a_socket(two_sites, tmp_path):
    assert prints_right(two_sites(), tmp_path / "in", "join.c")


@known_issue("none-in-env-is-refused")
def test_a_job_may_have_none_for_a_variable_that_it_never_reads():
    try:
        Job(command="true", ranks=1, env={"UNUSED": None})
    except ValueError as error:
        assert "`env` has no value for UNUSED" in str(error)
        return False
    return True


def test_ranks_that_elect_one_by_a_port_never_have_two_winners(two_sites, tmp_path):
    command = compile_into(directory := tmp_path / "in", "mpicc.mpich", PROGRAMS / "port_lock.c", "-w")
    done = two_sites().towline("run", "-n", 2, *command, cwd=directory, check=False, timeout_s=150)
    assert done.returncode and "bind port 27555 of the loopback address" in done.stderr, done
