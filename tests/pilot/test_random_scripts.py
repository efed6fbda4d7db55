"""Random batch scripts give the stdout, files and status of a real Slurm, through moves and kills at any moment."""

import os
import random
import subprocess

import msgspec
import pytest

from tests.other_mpis.installations import MPIS, Mpi
from tests.pilot.test_steps import through_restarts
from tests.support import launcher_lines, legs
from tests.support.scenario import files_of
from tests.support.slurm import PATH, slurm_clusters
from tests.support.slurm_answers import answer_of_slurm
from towline.client import Job
from towline.client.members import expand
from towline.protocol.store import Hold
from towline.store.tree_in import TreeUploader

SLOTS, NODES = 4, 2
SEEDS = range(int(os.environ.get("TOWLINE_TEST_SCRIPTS", "2")))  # for each MPI
BUILDS = {"mpich": ([legs.MPICC], []), "openmpi4": (MPIS["openmpi4"].compilers[".c"], MPIS["openmpi4"].libraries)}
# Slurm runs the MPICH build, whose whole numbers are those of any MPI. A step that had to wait sleeps a minute.
UNDER_SLURM = ["SLURM_MPI_TYPE=pmi2", "SLURM_OVERLAP=1", "HYDRA_BOOTSTRAP=fork", f"PATH={legs.MPICC.parent}:{PATH}"]
# The nodes share only System V memory. On the lab's network, UCX sometimes finds a bandwidth of 0 and gives up.
UNDER_SLURM += ["UCX_TLS=sysv,self"]


class Script:
    """What it prints and writes has only one order, whatever the timing."""

    def __init__(self, seed):
        self.chance, self.names = random.Random(seed), iter(range(1000))

    def launcher(self, most=SLOTS):
        count = self.chance.randint(1, most)
        forms = [f"srun -n {count}", f"srun --ntasks={count} --exact", f"timeout 500 srun -n{count}"]
        forms += [f"mpiexec -n {count}", f"$MPIEXEC -np {count}", *["srun"] * (most == SLOTS)]
        forms += [f"srun -N {self.chance.randint((count + 1) // 2, min(count, NODES))} -n {count} -m cyclic -K1"]
        forms += [f"mpiexec -ppn 1 -n {count} -bind-to none", f"srun --export=ALL,MORE=1 --cpu-bind=none -c1 -n{count}"]
        return self.chance.choice(forms)

    def leg(self, name="tide", most=SLOTS):
        return f"{self.launcher(most)} $TOP/legs {name} {self.chance.randint(1, 8)} {self.chance.choice([0, 10, 40])}"

    def one_leg(self):
        log = f"log.{next(self.names)}"
        forms = [
            "{}",
            f"{{}} >{log}",
            "{} >>all.log",
            f"{{}} | tee {log}",
            "{} | tail -n 1",
            'echo "got $({})" | cksum',
        ]
        return self.chance.choice(forms).format(self.leg())

    def legs_at_once(self):
        names = [f"part{next(self.names)}" for _ in range(self.chance.randint(2, 3))]
        starts = "".join(f"{self.leg(name, 2)} >{name}.log &\n" for name in names)
        return f"{starts}wait\ncat {' '.join(f'{name}.log' for name in names)}"

    def tasks(self):
        count = self.chance.randint(1, SLOTS)
        return f"srun -l -n {count} sh -c 'echo $SLURM_PROCID of $SLURM_NTASKS $MARK $(umask); sleep 0.1' | sort"

    def flags(self):
        return self.chance.choice(launcher_lines.SRUN + launcher_lines.ANY_MPIEXEC)

    def unusual_output(self):
        name = f"out{next(self.names)}"
        left = f"srun -n 1 sh -c 'seq 90000; sleep 0.2; echo whole >{name}' 2>/dev/null | head -n 1"
        model = (
            "log=$0.$SLURM_PROCID; echo a; until [ -s $log ]; do sleep 0.1; done; mv $log $log.kept; sleep 0.2; echo b"
        )
        return f"{left}\nsrun -n 2 -o {name}.%t sh -c '{model}' {name}"

    def with_input(self):
        source, count = f"seq {self.chance.choice([1, 1000, 9000])}", self.chance.randint(1, SLOTS)
        return self.chance.choice([f"{source} | srun -n {count} cksum", "seq 99 | mpiexec -n 1 cksum"])

    def failure(self):
        status, count = self.chance.randint(1, 9), self.chance.randint(1, SLOTS)
        forms = [
            f"srun -n {count} sh -c 'exit $((SLURM_PROCID + {status}))'",
            f"mpiexec -n 1 sh -c 'exit {status}'",
        ]
        return (
            f"{self.chance.choice([*forms, 'srun -n 1 ./absent', f'srun -n {SLOTS + 1} true'])} >/dev/null || echo $?"
        )

    def serial(self):
        number = next(self.names)
        forms = [f"mkdir d{number} && cd d{number}", f"export MARK={number}", "umask 027", "sleep 0.2"]
        return self.chance.choice([*forms, f"echo {number} >>trail"])

    def loop(self):
        return f"for turn in 1 2; do\n{self.one_leg()}\ndone"

    def text(self):
        kinds = [self.one_leg, self.legs_at_once, self.tasks, self.with_input, self.failure, self.serial, self.loop]
        kinds += [*self.chance.choices(kinds, k=3), *[self.flags] * 4]
        lines = [kind() for kind in self.chance.sample(kinds, len(kinds))]
        last = f"srun -n 2 sh -c 'exit {self.chance.choice([0, 0, 5])}'"
        return script_of([*lines, self.unusual_output(), last])


def script_of(lines):
    return "\n".join(["#!/bin/bash", "TOP=$PWD MPIEXEC=${MPIEXEC:-mpirun}", "umask 022", *lines, ""])


def made_in(directory):
    return {name: data.decode("latin-1") for name, data in files_of(directory).items() if name != "legs"}


def under_slurm(work, text):
    # Slurm 22.05 often hangs on a busy host if each task has an input file of its own, so there the task opens it.
    for_slurm = text.replace("-i in.%t cksum", "sh -c 'cksum <in.$SLURM_PROCID'")
    (legs.prepare(work) / "job.sh").write_text(for_slurm)
    outputs = ["-o", work.with_name("stdout"), "-e", work.with_name("stderr")]
    size = [f"-N{NODES}", f"-n{SLOTS}", f"--ntasks-per-node={SLOTS // NODES}"]
    sbatch = ["env", *UNDER_SLURM, "sbatch", "--wait", *size, "-D", work, *outputs, work / "job.sh"]
    with slurm_clusters(work.parent, ["a"], nodes=NODES) as clusters:
        status = clusters["a"].run("sh", "-c", '"$@" >/dev/null; echo $?', "sh", *sbatch)
    (work / "job.sh").write_text(text)
    return work.with_name("stdout").read_text(), made_in(work), int(status)


async def spec_of(rig, inputs):
    [member] = expand(Job(command="./job.sh", ranks=SLOTS, batch=True, input=inputs))
    writer = rig.store.writer(rig.store.nearest_site(), Hold.of_upload("rig"))
    uploader = TreeUploader(writer)
    trees = {"inputs": await uploader.put_directory(inputs), "bundle": await uploader.put_files(member.bundle)}
    await writer.sync()
    member.spec.programs[0].slots_by_node = [SLOTS // NODES] * NODES
    member.spec.cells.most_ranks = [SLOTS // NODES]  # as the coordinator would choose
    return msgspec.structs.replace(member.spec, **trees)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("mpi", BUILDS)
async def test_a_random_script(two_sites, tmp_path, mpi, seed):
    await compare(two_sites, tmp_path, f"script-{mpi}-{seed}", mpi, seed, Script(f"{mpi} {seed}").text())


async def test_each_flag_of_srun(two_sites, tmp_path):
    await compare(two_sites, tmp_path, "flags-of-srun", "mpich", 0, script_of(launcher_lines.SRUN))


@pytest.mark.parametrize("mpi", launcher_lines.MPIEXEC)
async def test_each_flag_of_mpiexec_does_what_that_mpis_own_does(two_sites, tmp_path, mpi):
    stock = MPIS.get(mpi) or Mpi({".c": [legs.MPICC]}, [legs.MPICC.with_name("mpiexec")])
    inputs = legs.prepare(tmp_path / "in", stock.compilers[".c"], stock.libraries)
    (inputs / "job.sh").write_text(
        script_of(["mkdir run; cd run", *launcher_lines.ANY_MPIEXEC, *launcher_lines.MPIEXEC[mpi]])
    )
    exited, _ = await through_restarts(two_sites, await spec_of(two_sites, inputs), 0, longest_s=0.8)
    found = await two_sites.printed(exited), made_in(await two_sites.fetch(exited))
    launcher = {"MPIEXEC": " ".join(map(str, stock.default_launcher + stock.options))}
    env = os.environ | stock.default_env | stock.env | launcher
    done = subprocess.run(
        ["bash", "job.sh"], cwd=inputs, env=env, input="", capture_output=True, text=True, timeout=100
    )
    assert found == (done.stdout, made_in(inputs)), (
        exited.failure,
        await two_sites.printed(exited, "stderr"),
        done.stderr,
    )


async def compare(two_sites, tmp_path, name, mpi, seed, text):
    inputs = legs.prepare(tmp_path / "in", *BUILDS[mpi])
    (inputs / "job.sh").write_text(text)
    exited, widths = await through_restarts(two_sites, await spec_of(two_sites, inputs), seed, longest_s=0.8)
    found = await two_sites.printed(exited), made_in(await two_sites.fetch(exited)), exited.exit_status
    question = [text, legs.SOURCE.read_text(), SLOTS, NODES]
    expected = answer_of_slurm(name, question, lambda: under_slurm(tmp_path / "stock", text))
    assert found == tuple(expected), (text, exited.failure, await two_sites.printed(exited, "stderr"))
    assert widths
