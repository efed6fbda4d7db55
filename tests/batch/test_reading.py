"""How directives are read, and what is refused."""

import re

import pytest

from towline.client import Job, Refusal
from towline.client.batch_jobs import read_batch_script
from towline.protocol.jobs import Program
from towline.protocol.queue_nodes import hosts_in


@pytest.fixture
def read(tmp_path):
    def read(lines, **fields):
        (tmp_path / "job").write_bytes(lines if isinstance(lines, bytes) else f"#!/bin/sh\n{lines}\n".encode())
        job, script = read_batch_script(Job(command="job", input=tmp_path, **fields))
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
        ("#SBATCH -N 2\nnp=5\nsrun -n $np -c 2 a\n# srun -n 99 a", [([5, 5], 1, 0)]),
        ("#PBS -l nodes=9\n#SBATCH -n 3\ntrue\n#SBATCH -n 4", [(3, 1, 0)]),
        ("#PBS -l pmem=2gb\n#PBS -l nodes=2:ppn=3:ib", [([3, 3], 1, 2048)]),
        ("#PBS -l select=2:ncpus=4:mem=4gb+1:ncpus=8:mpiprocs=2:ompthreads=3", [([4, 4], 1, 1024), ([2], 3, 0)]),
        ("#PBS -l ncpus=4,mem=8GB,wd,storage=gdata/a+scratch/b", [(4, 1, 2048)]),
        ("#PBS -lmppwidth=4,mppnppn=2", [([2, 2], 1, 0)]),
    ],
)
def test_sizes(read, lines, sizes):
    assert read(lines)[1] == sizes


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
