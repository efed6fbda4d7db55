"""Runs random file programs under the wheel's mpiexec, and through real proxies with cuts, moves and kills.

usage: python -m tests.files.against_stock FIRST_SEED COUNT [STEPS [KINDS]]

Each rank's output and the final directory must be the same. KINDS is as for programs/random_program.py.
"""

import asyncio
import hashlib
import itertools
import os
import random
import shutil
import stat
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.rig import Rig
from towline.pilot.directories import remove_tree
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutFailed, CutStored, Exited, Gone, Started, Stop, TakeCut

PROGRAM = Path(__file__).parent / "programs" / "random_program.py"
SITES, MOST_MOVES = "abc", 4
OBEYING_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def make_inputs(directory, rng):
    """One set in three is too large to be brought to a node unasked."""
    (directory / "d").mkdir(parents=True)
    shutil.copy(PROGRAM, directory)
    for name in ("a", "d/b"):
        (directory / name).write_bytes(rng.randbytes(rng.choice([100, 70_000, 5_000_000])))
    (directory / "big").write_bytes(rng.randbytes(rng.choice([10, 10, 18_000_000])))
    os.link(directory / "a", directory / "d/a")


def describe(directory, first_names):
    """Each path's mode, a time that the program set, and its content. Opens up what it cannot read."""
    found = {}
    for path in sorted(directory.iterdir()):
        status = path.lstat()
        if status.st_ino in first_names:
            found[path.name] = "the same as", first_names[status.st_ino]
            continue
        if stat.S_ISLNK(status.st_mode):
            found[path.name] = "link", os.readlink(path)
            continue
        first_names[status.st_ino] = path.name
        path.chmod(0o700)
        content = describe(path, first_names) if path.is_dir() else hashlib.sha1(path.read_bytes()).hexdigest()
        found[path.name] = oct(status.st_mode), status.st_mtime < 1e9 and status.st_mtime_ns, content
    return found


def run_stock(path, ranks, argv):
    """Returns the output, in rank order."""
    (path / "tmp").mkdir()
    launcher = [Path(sys.executable).with_name("mpiexec"), "-hosts", "127.0.0.1", "-iface", "lo", "-n", str(ranks)]
    command = ["timeout", "600", *launcher, "-outfile-pattern", path / "stock.%r", *argv]
    env = os.environ | {"TMPDIR": str(path / "tmp"), "UCX_TLS": "self,sm"}
    run = subprocess.run(command, cwd=path / "stock", env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert run.returncode == 0, f"under mpiexec: {run.stderr[-1500:]}"
    return "".join(output.read_text() for output in sorted(path.glob("stock.*")))


async def cut_now_and_then(run, rng):
    """The last checkpoint of a few, or None if the program ended first."""
    checkpoint = None
    for cut in range(1, rng.choice([2, 3, 4])):
        await asyncio.sleep(rng.uniform(0.1, 0.8))
        run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=cut))
        answer = await run.report(CutStored | CutFailed | Exited, lambda each, n=cut: getattr(each, "cut", n) == n)
        assert not (isinstance(answer, CutFailed) and answer.lasting), answer
        if isinstance(answer, CutStored):
            checkpoint = Stored(root=answer.root, sites=answer.sites)
    return checkpoint


async def kill_a_node(rig, run, nodes, rng):
    """Its proxy dies unwarned, the others are stopped, and a new one takes its place."""
    victim = rng.choice(run.nodes)
    victim.process.kill()
    others = [node for node in run.nodes if node is not victim]
    for node in others:
        node.order(Stop(incarnation=run.incarnation))
    await rig.until(lambda: len(run.reports(Gone)) >= len(others))
    nodes[nodes.index(victim)], *_ = await rig.add_nodes(victim.pilot.partition("-")[0])


async def run_through_moves(rig, nodes, spec, job, rng):
    """Returns the report of its end, and the number of restores."""
    checkpoint, restores = None, 0
    for moves in itertools.count():
        chosen = rng.sample(nodes, min(spec.ranks, rng.choice([1, 2, 3, 4, 4])))
        run, restores = rig.launch(spec, chosen, checkpoint, job), restores + bool(checkpoint)
        await run.report(Started)
        if moves < MOST_MOVES:
            checkpoint = await cut_now_and_then(run, rng) or checkpoint
            await asyncio.sleep(rng.uniform(0, 0.3))
        if moves >= MOST_MOVES or run.reports(Exited):
            exited = await run.report(Exited)
            await run.stop()
            return exited, restores
        await (kill_a_node(rig, run, nodes, rng) if rng.random() < 0.3 else run.stop())


async def compare(rig, nodes, path, seed, steps, kinds):
    rng = random.Random(seed)
    ranks, argv = rng.randint(2, 5), [sys.executable, "-B", "-m", "mpi4py", PROGRAM.name, str(seed), str(steps), kinds]
    for name in ("stock", "inputs"):
        make_inputs(path / name, random.Random(seed))
    expected = await asyncio.to_thread(run_stock, path, ranks, argv)
    spec = await rig.spec(ranks, *argv, inputs=path / "inputs", env={"PACE_S": "0.02"})
    exited, restores = await run_through_moves(rig, nodes, spec, str(seed), rng)
    assert exited.failure is None, exited.failure
    printed = await rig.printed(exited)
    assert printed == expected, sorted(set(printed.splitlines()) ^ set(expected.splitlines()))[:4]
    got = describe(output := await rig.fetch(exited), {})
    remove_tree(output)
    wanted = describe(path / "stock", {})
    assert got == wanted, [
        (name, got.get(name), wanted.get(name)) for name in got | wanted if got.get(name) != wanted.get(name)
    ]
    return restores


async def compare_in_a_new_rig(seed, steps, kinds):
    path = Path(tempfile.mkdtemp())
    try:
        async with Rig(path / "rig", list(SITES)) as rig:
            return await compare(rig, await rig.add_nodes(SITES[0], *SITES), path, seed, steps, kinds)
    finally:
        remove_tree(path)


def main(first, count, steps="300", kinds=""):
    different = []
    for seed in range(int(first), int(first) + int(count)):
        try:
            print(f"seed {seed}: same, {asyncio.run(compare_in_a_new_rig(seed, steps, kinds))} restores", flush=True)
        except AssertionError as error:
            different.append(seed)
            print(f"seed {seed}: DIFFERENT: {str(error)[:3000]}", flush=True)
    sys.exit(f"these seeds differ: {different}" if different else 0)


if __name__ == "__main__":
    if os.geteuid() == 0 and "MODES_ARE_OBEYED" not in os.environ:  # as they are by a site's account
        os.execvpe("setpriv", [*OBEYING_MODES, *sys.orig_argv], os.environ | {"MODES_ARE_OBEYED": "1"})
    os.umask(0o022)
    main(*sys.argv[1:])
