"""An old log that a job unpacks shows no success, and what the model itself has written does."""

import asyncio
import gzip
import subprocess
import sys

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
    pack = "zcat old.gz > log; touch -d '1 minute ago' log; mkdir ref; cp -p log ref; tar czf old.tgz log"
    pack += f"; tar cJf ref.txz ref; {sys.executable} -m zipfile -c old.zip log; tar cf both.tar old.gz; rm -r log ref"
    subprocess.run(["sh", "-ec", pack], cwd=inputs, check=True)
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


async def failures_of(rig, inputs, check, scripts, **options):
    nodes, failures = await rig.add_nodes("a"), {}
    for script in scripts:
        spec = await rig.spec(1, "sh", "-ec", script, inputs=inputs, success=check, **options)
        failures[script] = (await (run := rig.launch(spec, nodes)).report(Exited)).failure
        await run.stop()
    return failures


async def test_an_unpacked_log_shows_no_success_where_no_mpi_init_follows(rig, inputs):
    scripts = [
        "tar xf old.tgz",
        "tar xf old.tgz; echo FATAL >> log",
        "tar xf ref.txz; cp -p ref/log .",
        f"{sys.executable} -m zipfile -e old.zip .; echo FATAL >> log",
        "zcat old.gz > log",
        "echo begun > log; zcat old.gz >> log; echo FATAL >> log",
        "tar xf both.tar; zcat old.gz > log",
        "./model :; tar xf old.tgz",
    ]
    for script, failure in (await failures_of(rig, inputs, IN_LOG, scripts)).items():
        assert "unpacked" in (failure or ""), script


async def test_an_archive_that_cannot_be_opened_is_suspected_of_what_is_early_or_dated_back(rig, inputs):
    (inputs / "old.zst").write_bytes(b"\x28\xb5\x2f\xfd and more")
    unpack = "cat old.zst > /dev/null; echo NORMAL END > log"
    scripts = [f"{unpack}; touch -d 2001-01-01 log", f"{unpack}; ./model :", unpack]
    dated, early, true = (await failures_of(rig, inputs, IN_LOG, scripts)).values()
    assert "unpacked" in dated and "before MPI_Init" in early and true is None


async def test_a_true_log_shows_success_though_it_equals_one_in_an_archive(rig, inputs):
    model = "(echo step 1; echo NORMAL END)"
    scripts = [
        f"tar xf old.tgz; {model} > log",
        f"tar xf old.tgz; rm log; {model} > log",
        f"tar xf old.tgz; {model} >> log",
        f"tar xf ref.txz; {model} > log; cmp log ref/log; echo same >> log",
        f"tar xf ref.txz; {model} > $TMPDIR/new; cp -p $TMPDIR/new log",
        f"zcat old.gz > log; {model} > log",
        f"zcat old.gz > ref; ./model '{model} > log'",
        f"{model} > log; sleep 0.1; zcat old.gz | cmp - log",
    ]
    assert await failures_of(rig, inputs, IN_LOG, scripts) == dict.fromkeys(scripts)


@pytest.mark.parametrize("check", [IN_LOG, PRINTED], ids=["file", "printed"])
async def test_a_model_without_mpi_may_be_followed_by_a_tool_with_it(rig, inputs, check):
    (inputs / "serial.sh").write_text("echo NORMAL END | tee log\n")
    scripts = ["sh serial.sh; ./model 'echo merged | tee -a log'"]
    for before in (None, "echo set up > log"):
        assert await failures_of(rig, inputs, check, scripts, before=before) == dict.fromkeys(scripts)


@pytest.mark.parametrize("check", [IN_LOG, PRINTED], ids=["file", "printed"])
async def test_early_words_do_not_count_if_an_old_log_or_the_mpi_program_has_them(rig, inputs, check):
    (inputs / "last").write_text("step 1\nNORMAL END\n")
    source = MODEL + 'const char words[] = "NORMAL END";'
    subprocess.run(["mpicc.mpich", "-xc", "-", "-o", inputs / "ocean"], input=source, text=True, check=True)
    scripts = [
        "sed 's/^/last leg: /' last | tee log; ./model :",
        "tar xOf ref.txz | grep END | tee log; ./model :",
        "echo waiting for NORMAL END | tee log; ./ocean :",
    ]
    for script, failure in (await failures_of(rig, inputs, check, scripts)).items():
        assert "before MPI_Init" in (failure or ""), script
