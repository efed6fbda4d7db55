"""`daemons = "batch"` and `via`, against the real Slurm and a real sshd."""

import contextlib
import os
import signal
import subprocess

from tests.support.command import run_stock
from tests.support.lab import wait_until
from tests.support.slurm import needs_slurm
from tests.support.sshd import needs_sshd
from tests.support.strict_centre import LONG_S, strict_centre
from towline.client import Client, Job

pytestmark = [needs_slurm, needs_sshd]
# It passes numbers round for as long as a file exists. Its sum shows any that was lost or repeated.
RING = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, size, held = 1;
    long drift = 0, total;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (long step = 0; held; step++) {
        long token = 7919 * step + rank;
        for (int hop = 0; hop < size; hop++)
            MPI_Sendrecv_replace(&token, 1, MPI_LONG, (rank + 1) % size, 0, (rank + size - 1) % size, 0,
                                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        drift += step ? token != 7919 * step + rank : 1000 * token;
        held = rank == 0 && access(argv[1], F_OK) == 0;
        MPI_Bcast(&held, 1, MPI_INT, 0, MPI_COMM_WORLD);
        usleep(20000);
    }
    MPI_Reduce(&drift, &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
"""


def ring_job(directory, hold):
    directory.mkdir()
    subprocess.run(["mpicc.mpich", "-xc", "-", "-o", directory / "ring"], input=RING, text=True, check=True)
    hold.parent.mkdir()
    hold.touch()
    env = {"TOWLINE_WRITABLE": str(hold.parent)}  # or the file would go with the job, and never vanish
    return Job(command=["./ring", str(hold)], ranks=4, input=str(directory), checkpoint_every="1s", env=env)


def signal_all(pids, signum):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signum)


def west(client):
    return next(site for site in client.sites() if site.name == "west")


def until_it_says(client, words):
    wait_until(lambda: words in (west(client).problem or ""), LONG_S, words)


def until_in_order(client):
    wait_until(lambda: (site := west(client)).reachable and not site.problem, LONG_S, "west to be in order")


def until_turn(centre, number):
    wait_until(lambda: centre.turns.newest_number() >= number, LONG_S, f"turn {number}")
    return centre.turns.newest()


def test_a_job_runs_through_changes_of_host_and_lost_logins_at_a_centre_that_is_strict_in_both_ways():
    with strict_centre(via="ssh west", daemons="batch") as centre, contextlib.ExitStack() as stack:

        def until_next_checkpoint():
            def newest():
                return max((each.number for each in client.status(job_id).checkpoints), default=0)

            old = newest()
            wait_until(lambda: newest() > old + 1, LONG_S, "a checkpoint that was begun later")

        centre.towline("east", "up", "--site", "east")
        centre.towline("west", "up")
        client = stack.enter_context(Client(centre.home.path))
        until_in_order(client)
        job = ring_job(centre.directory / "input", hold := centre.directory / "gate" / "hold")
        (job_id,) = client.submit(job)
        until_next_checkpoint()

        first = centre.turns.newest()
        centre.let_start("next")
        assert until_turn(centre, 2).host != first.host
        until_next_checkpoint()

        own_ssh = wait_until(lambda: centre.processes_on(centre.east, "login", "-oControlMaster=yes"), LONG_S)
        with centre.ssh.master("west", centre.east.prefix()), centre.sshd.logins_expired():
            signal_all(own_ssh, signal.SIGSTOP)
            centre.let_start("next")
            until_turn(centre, 3)
            until_next_checkpoint()
            centre.sshd.drop_connections()
            until_it_says(client, "ssh -fNM west")
            wait_until(lambda: "needs a person" in centre.findings("east")["ssh and daemons' jobs"], LONG_S)

        with centre.ssh.master("west", centre.east.prefix()), centre.sshd.logins_expired():
            hold.unlink()
            (status,) = client.wait([job_id], LONG_S)
            assert status.state == "completed"
            assert [each.sites for each in status.incarnations] == [{"east": 2, "west": 2}]
            assert b"".join(client.logs(job_id)).decode() == run_stock(centre.directory / "input", 4, job.command)
            centre.towline("west", "down")
            assert centre.daemons_jobs() == {}


def test_a_frozen_job_keeps_its_stores_path_and_a_broken_chain_is_named_and_mended():
    with strict_centre(lease_s=8, daemons="batch") as centre, Client(centre.home.path) as client:

        def stores_that_have_served():
            return (centre.homes["west"] / "logs/store-west-0.log").read_text().count("serving")

        centre.towline("east", "up", "--site", "east")
        centre.towline("west", "up")
        until_in_order(client)
        wait_until(stores_that_have_served, LONG_S)
        assert "already run" in centre.towline("west", "up").stderr

        first = centre.turns.newest()
        # With slurmstepd frozen too, Slurm cannot end the job. Not slurmd: its nsenter would stop itself for good.
        node = first.host.replace("n", "node")
        frozen = [pid for word in ("slurmstepd", "towline.s") for pid in centre.processes_on(centre.west, node, word)]
        signal_all(frozen, signal.SIGSTOP)
        try:
            served = stores_that_have_served()
            centre.towline("west", "up")
            until_it_says(client, f"--node-is-off {first.host}")
            wait_until(lambda: west(client).reachable, LONG_S, "the new agent")
            assert "is not off" in centre.towline("west", "up", "--node-is-off", first.host, status=1).stderr
            assert stores_that_have_served() == served
        finally:
            signal_all(frozen, signal.SIGCONT)
        until_in_order(client)
        wait_until(lambda: stores_that_have_served() > served, LONG_S, "the new store server")

        def is_called_broken():
            centre.west.run("scancel", "--user=nobody", check=False)  # each time, since a job may just be queuing one
            said = (west(client).problem or "", centre.findings("west")["daemons' jobs"])
            return all("their chain is broken" in each for each in said)

        wait_until(is_called_broken, LONG_S)
        centre.towline("west", "up")
        until_in_order(client)
