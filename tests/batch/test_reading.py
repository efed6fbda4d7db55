"""How directives are read, and what is refused."""

import re

import pytest

from towline.batch.whole_nodes import WholeNodes, whole_nodes_of
from towline.client import Job, Refusal
from towline.client.batch_jobs import read_batch_script
from towline.embedded import describe_local
from towline.protocol.jobs import Program
from towline.protocol.queue_nodes import hosts_in

ONE_CORE = WholeNodes(1, 1000)  # so that only the directives and the steps give a size


@pytest.fixture
def read(tmp_path):
    def read(lines, whole=ONE_CORE, **fields):
        (tmp_path / "job").write_bytes(lines if isinstance(lines, bytes) else f"#!/bin/sh\n{lines}\n".encode())
        job, script = read_batch_script(Job(command="job", input=tmp_path, **fields))
        script.whole_nodes = whole
        script.queue_job(tmp_path, [], "")
        programs = script.sized(Program(ranks=1, argv=[], executable=""))
        return job, [
            (p.slots_by_node or p.ranks, p.cores_per_rank, (p.memory_per_rank_bytes or 0) >> 20) for p in programs
        ]

    return read


@pytest.mark.parametrize(
    ("lines", "sizes"),
    [
        ("#SBATCH -n8 -c2 --mem-per-cpu=1G", [(8, 2, 2048)]),
        ("#SBATCH --ntasks=10 --ntasks-per-node=4 --mem 400", [([4, 3, 3], 1, 100)]),
        ("#SBATCH -N 4 -n 2 --mem=0", [([1, 1], 1, 0)]),
        ("#SBATCH -N 2\nnp=5\nsrun -n $np -c 2 a\n# srun -n 99 a", [([6, 6], 1, 0)]),
        ("#PBS -l nodes=9\n#SBATCH -n 3\ntrue\n#SBATCH -n 4", [(3, 1, 0)]),
        ("#PBS -l pmem=2gb\n#PBS -l nodes=2:ppn=3:ib", [([3, 3], 1, 2048)]),
        ("#PBS -l select=2:ncpus=4:mem=4gb+1:ncpus=8:mpiprocs=2:ompthreads=3", [([4, 4], 1, 1024), ([2], 3, 0)]),
        ("#PBS -l ncpus=4,mem=8GB,wd,storage=gdata/a+scratch/b", [(4, 1, 2048)]),
        ("#SBATCH -N 2\nsrun a -n 9", [([1, 1], 1, 0)]),
        ("#SBATCH -N 2\nsrun --ntasks-per-node=4 a", [([4, 4], 1, 0)]),
        ("#SBATCH -N 2\nsrun -l --cpu-bind cores -N 1 -n 4 a", [([4, 4], 1, 0)]),
        ("#SBATCH -N 2\nsrun -n 3 a : -n 1 b", [([3, 3], 1, 0)]),
        ("#SBATCH -N 2\nibrun $FLAGS -n 4 a; mpirun --map-by ppr:3:node b", [([3, 3], 1, 0)]),
        ("#SBATCH -N 2 -c 4\nmpiexec ./a", [([1, 1], 4, 0)]),
        ("#SBATCH -N 2\necho $SLURM_CPUS_ON_NODE; mpiexec -n $SLURM_NNODES ./a", [([1, 1], 1, 0)]),
        ("#SBATCH --exclusive\nmpiexec -n 3 a", [([3], 1, 0)]),
        ("#SBATCH --exclusive -N 2 --ntasks-per-node=2\nsrun -c 3 a", [([2, 2], 3, 0)]),
        ("#SBATCH --exclusive -n 2\nsrun -O -n 20 a; mpiexec -n 20 a; srun $A -n 20", [(2, 1, 0)]),
        ("#SBATCH -n 2\nsrun -c 3 a", [(2, 1, 0)]),
        ("#SBATCH --exclusive\ncat >b <<E\nsrun -n 512 a\nE", [(1, 1, 0)]),
        ("#SBATCH --exclusive -n 2\nif a; then b; fi\nN=4\nsrun -n $N a", [(2, 2, 0)]),
        ("#SBATCH --exclusive -n 2\nif a; then srun -c 3 a; else srun -n 64 a; fi", [(2, 3, 0)]),
        ("#SBATCH --exclusive -n 2\ncase $1 in\na) N=2;;\nb) N=512;;\nesac\nsrun -n $N a", [(2, 1, 0)]),
        ("#SBATCH --exclusive -n 2\nC=2\n[ $1 ] && C=64\nsrun -c $C a || srun -n 64 a", [(2, 2, 0)]),
        ("#SBATCH --exclusive -n 2\nbig() {\n srun -n 64 a\n}\ncat >b <<E\nsrun -n 64 -c 8 a\nE", [(2, 1, 0)]),
        ("#SBATCH -N 2 --sockets-per-node=2 --cores-per-socket=3\nmpiexec ./a", [([6, 6], 1, 0)]),
        ("#SBATCH -N 2 --threads-per-core=1\nsrun -n 8 a", [([4, 4], 1, 0)]),
        ("#SBATCH -w n[1-3] --ntasks-per-node=2", [([2, 2, 2], 1, 0)]),
        ("#SBATCH -A sea --mem=100\n#PBS -I\n#PBS -l nodes=2:ppn=2", [([2, 2], 1, 50)]),
        ("#SBATCH --ignore-pbs\n#PBS -l nodes=2:ppn=2", [(1, 1, 0)]),
        ("#PBS -lmppwidth=4,mppnppn=2", [([2, 2], 1, 0)]),
    ],
)
def test_sizes(read, lines, sizes):
    assert read(lines)[1] == sizes


@pytest.mark.parametrize(
    ("lines", "fields", "sizes"),
    [
        ("#SBATCH -N 2\nmpirun ./a -n 3", {}, [([8, 8], 1, 0)]),
        ("#SBATCH -N 2 --mem=800\nsrun -n 4 a", {}, [([8, 8], 1, 100)]),
        ("#SBATCH -N 2\nsrun -n 20 a", {}, [([10, 10], 1, 0)]),
        ("#SBATCH --exclusive -c 3\nmpiexec ./a", {}, [([2], 3, 0)]),
        ("#SBATCH -A sea\n#PBS -l nodes=2\nmpiexec ./a", {}, [([8, 8], 1, 0)]),
        ("#SBATCH -n 1 --exclusive", {}, [(1, 8, 0)]),
        ("#SBATCH -N 2 --ntasks-per-node=3 --exclusive", {}, [([3, 3], 2, 0)]),
        ("#SBATCH -N 1\n#SBATCH hetjob\n#SBATCH -n 2", {}, [([8], 1, 0), (2, 1, 0)]),
        ("#SBATCH -N 2 --ntasks-per-node=3", {}, [([3, 3], 1, 0)]),
        ("#SBATCH -N 2 --exclusive", {"ranks": 4}, [([2, 2], 1, 0)]),
        ("#SBATCH -N 2 --exclusive", {"cores_per_rank": 4}, [([2, 2], 4, 0)]),
    ],
)
def test_a_whole_node_has_the_deployments_size(read, lines, fields, sizes):
    assert read(lines, WholeNodes(8, 64), **fields)[1] == sizes


def test_whole_nodes_share_one_machine_and_elsewhere_must_fit(read):
    assert read("#SBATCH -N 3", WholeNodes(8, 8, are_shares=True))[1] == [([2, 2, 2], 1, 0)]
    with pytest.raises(Refusal, match=r"3 whole nodes of 8 cores .* slots with -n"):
        read("#SBATCH -N 3", WholeNodes(8, 16))


def test_a_whole_node_is_the_smallest_of_the_jobs_sites_unless_the_deployment_says(tmp_path):
    deployment = describe_local(tmp_path, ("east", "west"), slots_per_node=8).deployment
    deployment.sites["west"].slots_per_node = 6
    assert [whole_nodes_of(deployment, sites).cores for sites in ([], ["east"])] == [6, 8]
    deployment.whole_node_cores = 4
    assert whole_nodes_of(deployment).cores == 4


@pytest.mark.parametrize(
    ("line", "seconds"), [("#SBATCH -t 90", 5400), ("#SBATCH -t 1-2", 93600), ("#PBS -l walltime=90", 90)]
)
def test_each_queue_has_its_own_unit_of_time(read, line, seconds):
    assert float(read(line)[0].time.rstrip("s")) == seconds


def test_sbatchs_variables_override_directives_and_fields_override_both(read, monkeypatch):
    monkeypatch.setenv("SBATCH_JOB_NAME", "ebb")
    assert [read("#SBATCH -J tide", name=name)[0].name for name in ("", "flood")] == ["ebb", "flood"]


@pytest.mark.parametrize(
    ("lines", "text"),
    [
        ("#SBATCH -n 2\n#SBATCH --gres=gpu:1", "job, line 3, has #SBATCH --gres=gpu:1, which asks for GPUs"),
        ("#SBATCH --ntask=2", "may mean --ntasks or"),
        ("#SBATCH -F hosts", "only hosts says how many nodes"),
        ("#SBATCH --tides", "--tides, which is no option"),
        ("#SBATCH -n $N", "No shell expands"),
        ("#SBATCH -n 99999999999999999999", "needs a number"),
        ("#SBATCH -N 9999 --ntasks-per-node=9999", "at most 32,768"),
        ("#SBATCH -N 2 -n 9 --ntasks-per-node=4", "9 tasks do not fit"),
        ("#SBATCH \N{EN DASH}n 2", r"'\u2013n' is no option"),
        ("#SBATCH\N{NO-BREAK SPACE}-n 2", r"'\xa0-n' is no option"),
        ("#SBATCH -J 'tide", "cannot be read"),
        ("#SBATCH -d after:7", "must be singleton"),
        ("#SBATCH -o /scratch/me/log", "--writes /scratch/me"),
        ("#PBS -l EC_total_tasks=8", "a centre's own size"),
        ("#PBS -W stagein=a@b:c", "has the queue copy files"),
        ("#SBATCH -n 1\n#TOWLINE --checkpoint sometimes", "line 3, has #TOWLINE --checkpoint sometimes, but"),
        ("#SBATCH -n 1\n#TOWLINE --input ..", "cannot set --input"),
        (b"#!/bin/sh\r\n#SBATCH -n 1\r\n", "Windows line endings"),
        (b"\xef\xbb\xbf#PBS -N a\n", "byte order mark"),
        ("#!/bin/sh\n#SBATCH -n 1\n".encode("utf-16"), "not UTF-8"),
        (b"#!/bin/sh\n#SBATCH -J K\xf8ge\n", "line 2, has #SBATCH with text that is not UTF-8"),
        (b"\n#!/bin/sh\n#SBATCH -n 1\n", "does not start with a line such as"),
    ],
)
def test_refusals_name_their_cause(read, lines, text):
    with pytest.raises(Refusal, match=re.escape(text)):
        read(lines)


@pytest.mark.parametrize("text", ["n[3-1]", "n[1", "n[1-999999999]", "a[0-999]b[0-999]"])
def test_a_bad_list_of_hosts_is_refused(text):
    with pytest.raises(ValueError, match=r"hosts|backwards"):
        hosts_in(text)


@pytest.mark.parametrize(
    ("line", "env"),
    [
        (r"#PBS -v 'A=1\,2,B=a\b'", {"A": "1,2", "B": r"a\b"}),
        (r"""#PBS -v "A='1,2',B=3" """, {"A": "1,2", "B": "3"}),
        (r"#SBATCH --export='A=1\,B=2'", {"A": "1\\", "B": "2"}),
    ],
)
def test_only_pbs_takes_a_comma_after_a_backslash_as_part_of_a_value(read, line, env):
    assert read(line)[0].env.items() >= env.items()
