"""Only what a job writes once its ranks have begun, and have called MPI_Init, can show its success."""

import asyncio
import gzip
import subprocess

import pytest

from towline.protocol.jobs import SuccessCheck
from towline.protocol.orders import Exited

MODEL = """#include <mpi.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int status = system(argv[1]);
    return MPI_Finalize() || status;
}"""
IN_LOG, PRINTED = SuccessCheck(text="NORMAL END", file="log"), SuccessCheck(text="NORMAL END")


@pytest.fixture
def inputs(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", "-xc", "-", "-o", inputs / "model"], input=MODEL, text=True, check=True)
    (inputs / "old.gz").write_bytes(gzip.compress(b"step 1\nNORMAL END\n"))
    return inputs


def script_of(rank, prepare, model):
    """One rank prepares, and the other is the model's writer."""
    return f"[ $PMI_RANK != {rank} ] || {{ {prepare}; }}; ./model '[ $PMI_RANK = {rank} ] || {{ {model}; }}'"


@pytest.mark.parametrize("rank", [0, 1])
async def test_an_old_log_that_a_script_unpacks_shows_no_success(rig, inputs, rank):
    nodes = await rig.add_nodes("a", "a")
    cases = [
        (IN_LOG, "zcat old.gz > log", ":", False),
        (IN_LOG, "sleep 0.3; zcat old.gz > log", "echo FATAL >> log", False),
        (IN_LOG, "zcat old.gz > log", "echo FATAL 1<> log", False),
        (IN_LOG, "zcat old.gz > last", "mv last log", False),
        (IN_LOG, "zcat old.gz > log", "echo NORMAL END >> log", True),
        (IN_LOG, "zcat old.gz > log", "echo step 1 > log; echo NORMAL END >> log", True),
        (IN_LOG, "sleep 0.3", "echo NORMAL END > log; touch -d 2001-01-01 log", True),
        (PRINTED, "zcat old.gz; zcat old.gz >&2", "echo FATAL", False),
        (PRINTED, "zcat old.gz", "echo NORMAL END", True),
    ]
    for check, prepare, model, expected in cases:
        spec = await rig.spec(2, "sh", "-c", script_of(rank, prepare, model), inputs=inputs, success=check)
        failure = (await (run := rig.launch(spec, nodes)).report(Exited)).failure
        assert failure is None if expected else "before MPI_Init" in failure, (prepare, model)
        await run.stop()


@pytest.mark.parametrize("check", [IN_LOG, PRINTED], ids=["file", "printed"])
@pytest.mark.parametrize("last_words", ["NORMAL END", "FATAL"])
async def test_a_move_forgets_neither_what_counts_nor_what_does_not(rig, inputs, tmp_path, check, last_words):
    model = f"echo {last_words} | tee -a log; touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    options = {"inputs": inputs, "success": check, "env": {"TOWLINE_WRITABLE": str(tmp_path)}}
    spec = await rig.spec(2, "sh", "-c", script_of(0, "zcat old.gz | tee log", model), **options)
    run = rig.launch(spec, nodes := await rig.add_nodes("a", "a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    exited = await rig.launch(spec, nodes[:1], checkpoint).report(Exited)
    assert (exited.failure is None) == (last_words == "NORMAL END")


@pytest.mark.parametrize(("script", "expected"), [("echo FATAL >> log", False), ("echo NORMAL END >> log", True)])
async def test_without_mpi_what_the_before_step_wrote_shows_no_success(rig, inputs, script, expected):
    spec = await rig.spec(2, "sh", "-c", script, inputs=inputs, before="zcat old.gz > log", success=IN_LOG)
    assert ((await rig.launch(spec, await rig.add_nodes("a", "a")).report(Exited)).failure is None) == expected
