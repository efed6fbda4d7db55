"""What a job does in /dev/shm gives one result, or one refusal, wherever its ranks are placed."""

import json
import random
import re
import shutil
import subprocess

import pytest

from tests.support.lab import running_lab, site, trace
from towline.client import Client

RANKS = 3
# The sites that each placement may use. A node at `wide` has three slots, at `pair` two, and at `narrow` one.
PLACEMENTS = ("wide", "pair", "narrow")
USES = (
    *("echo $turn > $f", "echo $turn >> $f", "cat $f", "cat <> $f", "stat -c %s - <> $f", "flock $f echo locked"),
    *("[ -e $f ]", "[ -r $f ]", "stat -c %s $f", "chmod 600 $f", "rm $f", "rm -f $f", "mv $f $g", "ln $f $g"),
    *("cp $f $g", "(cd /dev/shm; cat ${f##*/})", "./busybox cat $f", "./busybox rm $f", "./busybox ls /dev/shm"),
    *("echo /dev/shm/t.*", "cat /dev/shm/t.*", "rm -f /dev/shm/t.*", "ls /dev/shm | grep ^t[.]"),
)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    slots = dict(zip(PLACEMENTS, (3, 2, 1), strict=True))
    sites = (site(name, slots_per_node=n, node_limit=3, max_nodes_per_pilot=3) for name, n in slots.items())
    with running_lab(tmp_path_factory.mktemp("shm") / "lab", trace(*sites), stores=1, gateways=1) as lab:
        yield lab


def outcomes(lab, inputs, scripts, *files):
    """For each script, a list of (rank, command), the set of its outcomes under all placements.

    The ranks take their turns in order. An outcome is what they logged, or the name that the job was refused for.
    """
    inputs.mkdir()
    for file in (shutil.which("busybox"), *files):
        shutil.copy(file, inputs)
    for number, turns in enumerate(scripts):
        with (inputs / f"go{number}").open("w") as script:
            for at, (rank, command) in enumerate(turns):
                step = f"turn={at}; ({command}; echo $?) >> log 2> /dev/null; touch turn{at + 1}"
                script.write(
                    f"if [ $PMI_RANK = {rank} ]; then until [ -e turn{at} ]; do sleep 0.02; done; {step}; fi\n"
                )
            script.write(f"until [ -e turn{len(turns)} ]; do sleep 0.02; done; [ $PMI_RANK != 0 ] || cat log\n")
    (inputs / "turn0").touch()
    array = ["--array", f"0-{len(scripts) - 1}%1", "-n", RANKS]  # one at a time, so that each has its nodes to itself
    array += ["--ranks-per-cell", 1]
    submit = (["submit", "--json", "--site", name, *array, "--", "sh", "go{member}"] for name in PLACEMENTS)
    jobs = [json.loads(lab.towline(*words, cwd=inputs).stdout)["jobs"] for words in submit]
    with Client(lab.home) as client:

        def outcome(job):
            (status,) = client.wait([job], 250)
            if status.state == "completed":
                return " ".join(b"".join(client.logs(job)).decode().split())
            return "refused" if re.match(r"two ranks use /dev/shm/t\.", status.reason) else status.reason

        return [set(map(outcome, placed)) for placed in zip(*jobs, strict=True)]


def random_script(rng):
    """A rank mostly uses names of its own, so that many scripts get far, and some to their end."""
    turns = [(rank, f"echo first > /dev/shm/t.{rank}a") for rank in rng.sample(range(RANKS), rng.randint(1, RANKS))]
    for _ in range(5):
        rank = rng.randrange(RANKS)
        f, g = (f"t.{rank if rng.random() < 0.8 else rng.randrange(RANKS)}{rng.choice('ab')}" for _ in "fg")
        turns.append((rank, f"f=/dev/shm/{f} g=/dev/shm/{g}; {rng.choice(USES)}"))
    return turns


def test_random_scripts_have_one_outcome_under_every_placement(lab, tmp_path):
    scripts = [random_script(random.Random(seed)) for seed in range(16)]
    found = outcomes(lab, tmp_path / "in", scripts)
    assert [(script, seen) for script, seen in zip(scripts, found, strict=True) if len(seen) > 1] == []
    assert {"refused"} in found and sum(seen != {"refused"} for seen in found) > 2


def test_another_ranks_use_is_refused_and_a_free_name_is_anyones(lab, tmp_path):
    make, f = (0, "echo 0 > /dev/shm/t.f"), "/dev/shm/t.f"
    uses = ("rm -f /dev/shm/t.?", f"echo 1 >> {f}", f"stat -c %s - <> {f}", f"[ -e {f} ]", f"./busybox cat {f}")
    expected = [([make, (2, use)], "refused") for use in uses]
    expected += [
        ([make, (2, "echo /dev/shm/t.*")], f"0 {f} 0"),
        ([make, (0, f"mv {f} {f}2"), (2, f"echo 2 > {f}; cat {f}"), (0, f"cat {f}2")], "0 0 2 0 0 0"),
        ([make, (0, f"rm {f}"), (1, f"echo 1 > {f}"), (0, f"cat {f}")], "refused"),
    ]
    assert outcomes(lab, tmp_path / "in", [script for script, _ in expected]) == [{each} for _, each in expected]


def test_what_the_loader_or_the_kernel_tries_counts_as_a_use(lab, tmp_path):
    """The owner goes first, so that an answer which is kept for the node would be there for the other rank."""
    (tmp_path / "main.c").write_text("int main(void) { return 0; }")
    for words in ("-shared -o t.so -Wl,-soname,t.so", "-o needs -Wl,--no-as-needed ./t.so"):
        subprocess.run(["cc", "main.c", *words.split()], cwd=tmp_path, check=True)
    subprocess.run(["gzip", "needs"], cwd=tmp_path, check=True)  # or the client would miss its library
    script = "echo '#!/dev/shm/t.sh' > script; chmod +x script"
    make = (0, f"gunzip needs.gz; cp t.so /dev/shm; cp /bin/sh /dev/shm/t.sh; {script}")
    uses = (
        *("LD_PRELOAD=/dev/shm/t.so /bin/true", "LD_LIBRARY_PATH=/dev/shm ./needs", "./script"),
        *("LD_LIBRARY_PATH=/dev/shm LD_PRELOAD=t.so /bin/true", "cmp t.so /proc/self/root/dev/shm/t.so"),
        """/usr/bin/python3 -c 'import ctypes; ctypes.CDLL("/dev/shm/t.so")'""",
    )
    expected = [([make, (0, use), (2, use)], "refused") for use in uses]
    harmless = [make, *((0, use) for use in uses), (2, "LD_LIBRARY_PATH=/dev/shm /bin/ls > /dev/null")]
    expected.append((harmless, " ".join("0" * len(harmless))))
    files = tmp_path / "t.so", tmp_path / "needs.gz"
    found = outcomes(lab, tmp_path / "in", [script for script, _ in expected], *files)
    assert found == [{each} for _, each in expected]


def test_each_rank_may_have_a_pool_of_workers_and_shared_memory(lab, tmp_path):
    (tmp_path / "pool.py").write_text(
        "import multiprocessing as m\nfrom multiprocessing.shared_memory import SharedMemory\n"
        "def look(name): return (seen := SharedMemory(name)).buf[0]\n"
        "own = SharedMemory(create=True, size=1); own.buf[0] = 7\n"
        "with m.Pool(2) as pool: print(*pool.map(look, [own.name] * 2))\nown.unlink()\n"
    )
    done = lab.towline("run", "--site", "pair", "-n", RANKS, "--", "/usr/bin/python3", "pool.py", cwd=tmp_path)
    assert done.stdout == "7 7\n" * RANKS
