"""An old log that a job prints, copies, edits or unpacks shows no success, and the model's own words do."""

import asyncio
import gzip
import subprocess
import sys

import pytest

from towline.pilot.node.success.words import holds_words
from towline.protocol.jobs import SuccessCheck
from towline.protocol.orders import Exited
from towline.protocol.queue_job import QueueJob

QUEUES = [None, QueueJob(queue="slurm", output="out", error="out", directory=".")]

# `model WORDS [COMMAND]` prints the words only as it exits, unless it has a command to run after them.
MODEL = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    static char buffer[4096];
    MPI_Init(&argc, &argv);
    FILE *out = getenv("LOG") ? fopen(getenv("LOG"), "a") : stdout;
    setvbuf(out, buffer, _IOFBF, sizeof buffer);
    fprintf(out, "step 1\\n%s\\n", argv[1]);
    return (argv[2] && (fflush(out) || system(argv[2]))) || MPI_Finalize();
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
    (inputs / "last").write_text("step 1\nNORMAL END\n")
    return inputs


async def failures_of(rig, inputs, check, scripts, ranks=1, **options):
    nodes, failures = await rig.add_nodes(*"a" * ranks), {}
    for script in scripts:
        spec = await rig.spec(ranks, "sh", "-ec", script, inputs=inputs, success=check, **options)
        failures[script] = (await (run := rig.launch(spec, nodes)).report(Exited)).failure
        await run.stop()
    return failures


async def assert_only_the_model_decides(rig, inputs, check, scripts, **options):
    """In each script, WORDS stands for the model's last words."""
    cases = {each.replace("WORDS", f"'{words}'"): words for each in scripts for words in ("NORMAL END", "FATAL")}
    for script, failure in (await failures_of(rig, inputs, check, cases, **options)).items():
        assert failure is None if cases[script] == "NORMAL END" else "'NORMAL END'" in (failure or ""), (
            script,
            failure,
        )


@pytest.mark.parametrize("rank", [0, 1])
async def test_a_ranks_script_cannot_pass_an_old_log_off_as_the_models(rig, inputs, rank):
    def script(before, model, after):
        """One rank handles the old log, and the other is the model's writer."""
        return f"if [ $PMI_RANK = {rank} ]; then {before}; ./model quiet; {after}; else {model}; fi"

    in_log = [
        script("zcat old.gz > log", "./model WORDS >> log", ":"),
        script("zcat old.gz > kept", "LOG=log ./model WORDS", "cat kept >> log"),
        script("grep END last", "LOG=log ./model WORDS", "sed 's/^/last leg: /' last >> log"),
        script("echo waiting for NORMAL END > log", "./model WORDS | tee -a log", ":"),
    ]
    await assert_only_the_model_decides(rig, inputs, IN_LOG, in_log, ranks=2)


async def test_nor_in_what_it_prints(rig, inputs):
    scripts = [
        "zcat old.gz; zcat old.gz >&2; ./model WORDS; :",
        "echo waiting for NORMAL END; ./model WORDS",
        './model WORDS; sed "s/^/last leg: /" last',
        'old=$(tail -n 1 last); ./model WORDS; echo "last time: $old"',
    ]
    await assert_only_the_model_decides(rig, inputs, PRINTED, scripts)


async def test_nor_can_a_batch_script(rig, inputs):
    either = [
        "echo waiting for NORMAL END | tee log; srun ./model WORDS | tee -a log",
        "srun ./model WORDS | tee log; sed 's/^/last leg: /' last | tee -a log",
        'srun -l sh -c "cat last; ./model WORDS; cat last" | tee log',
        "srun ./model prepared; srun echo WORDS | tee log",
    ]
    await assert_only_the_model_decides(rig, inputs, PRINTED, either, ranks=2, batch=True)
    in_log = [*either, "tar xf old.tgz; LOG=log srun ./model WORDS; cat last >> log"]
    await assert_only_the_model_decides(rig, inputs, IN_LOG, in_log, ranks=2, batch=True)


@pytest.mark.parametrize("is_batch", [False, True], ids=["ranks", "batch"])
@pytest.mark.parametrize("check", [IN_LOG, PRINTED], ids=["file", "printed"])
@pytest.mark.parametrize("last_words", ["NORMAL END", "FATAL"])
async def test_a_move_forgets_neither_what_counts_nor_what_does_not(rig, inputs, tmp_path, check, last_words, is_batch):
    pause = f"touch {tmp_path}/ready$PMI_RANK; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    model = f"{'srun' * is_batch} ./model '{last_words}' '{pause}' {'>> log' * (check is IN_LOG)}"
    options = {"inputs": inputs, "success": check, "env": {"TOWLINE_WRITABLE": str(tmp_path)}, "batch": is_batch}
    spec = await rig.spec(2, "sh", "-c", f"zcat old.gz | tee -a log; {model}; cat last | tee -a log", **options)
    run = rig.launch(spec, nodes := await rig.add_nodes("a", "a"))
    while len(list(tmp_path.glob("ready*"))) < 2:
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    exited = await rig.launch(spec, nodes[:1], checkpoint).report(Exited)
    assert exited.failure is None if last_words == "NORMAL END" else "'NORMAL END'" in exited.failure


@pytest.mark.parametrize(("script", "expected"), [("echo FATAL >> log", False), ("echo NORMAL END >> log", True)])
async def test_without_mpi_what_the_before_step_wrote_shows_no_success(rig, inputs, script, expected):
    spec = await rig.spec(2, "sh", "-c", script, inputs=inputs, before="echo NORMAL END > log", success=IN_LOG)
    assert ((await rig.launch(spec, await rig.add_nodes("a", "a")).report(Exited)).failure is None) == expected


async def test_without_mpi_no_words_count_once_an_old_log_has_been_read(rig, inputs):
    (inputs / "old.zst").write_bytes(b"\x28\xb5\x2f\xfd and more")
    names = {
        "sed 's/^/last leg: /' last > log": "last",
        "tar xf old.tgz; echo FATAL >> log": "old.tgz",
        "tar xf ref.txz; cp ref/log .": "ref.txz",
        f"{sys.executable} -m zipfile -e old.zip .; echo FATAL >> log": "old.zip",
        "tar xOf both.tar | zcat > log": "both.tar",
        "./model FATAL; tar xf old.tgz": "old.tgz",
        "cat old.zst > /dev/null; echo NORMAL END > log": "old.zst",
    }
    for script, failure in (await failures_of(rig, inputs, IN_LOG, names)).items():
        assert f"may be a copy: the job had read {names[script]}, " in (failure or ""), script


async def test_a_program_or_an_archive_without_a_log_is_no_old_log(rig, inputs):
    (inputs / "serial.sh").write_text("echo NORMAL END\n")
    (inputs / "serial").write_text("#!/bin/sh\necho NORMAL END\n")
    (inputs / "forcing").write_bytes(b"\0 NORMAL END " * 500_000)
    subprocess.run(["tar", "czf", "case.tgz", "forcing", "serial", "serial.sh"], cwd=inputs, check=True)
    scripts = [
        "sh serial.sh > log",
        "tar xf case.tgz; sh serial > $TMPDIR/new; mv $TMPDIR/new log",
        "sh serial > log; sleep 0.1; grep END last log",
        "./model done && echo NORMAL END > log",
    ]
    assert await failures_of(rig, inputs, IN_LOG, scripts) == dict.fromkeys(scripts)


async def test_the_trace_of_a_scripts_own_check_shows_no_success(rig, inputs):
    checks = ["grep -q 'NORMAL END' log || :", "wanted='NORMAL END'", """[ "$(tail -n 1 log)" = 'NORMAL END' ] || :"""]
    scripts = [f"set -x; srun ./model WORDS | tee log; {check}" for check in checks]
    await assert_only_the_model_decides(rig, inputs, PRINTED, scripts, batch=True)


async def test_nor_does_any_other_kind_of_trace(rig, inputs):
    (inputs / "check.sh").write_text("# look for NORMAL END\ngrep -q 'NORMAL END' out || :\n")
    checks = ["PS4='at 12:00: '; set -x; . ./check.sh", "bash -v check.sh"]
    scripts = [f"srun ./model WORDS | tee out log; ({check}) 2>&1 | tee -a log" for check in checks]
    await assert_only_the_model_decides(rig, inputs, PRINTED, scripts, batch=True)
    await assert_only_the_model_decides(rig, inputs, IN_LOG, scripts[:1], batch=True)


async def test_the_last_step_decides(rig, inputs):
    first = "LOG=log srun ./model 'NORMAL END'; cat log"
    either = [
        f"{first}; srun ./model WORDS true > log.2; cat log*",
        f'{first}; srun sh -c "cat log; ./model WORDS; cat log" | tee log.2',
        "srun echo NORMAL END | tee log; srun echo WORDS | tee -a log",
    ]
    await assert_only_the_model_decides(rig, inputs, PRINTED, either, batch=True)
    scripts = [*either, f"{first}; LOG=log srun env ./model WORDS", f'{first}; srun sh -c "echo WORDS >> log"']
    in_logs = SuccessCheck(text="NORMAL END", file="log*")
    await assert_only_the_model_decides(rig, inputs, in_logs, scripts, ranks=2, batch=True)


async def test_a_last_step_that_shows_the_logs_does_not_hide_a_failed_leg(rig, inputs):
    script = "srun ./model 'NORMAL END' > leg.1; srun ./model WORDS > leg.2; srun cat leg.1 leg.2 | tee log"
    for check in PRINTED, IN_LOG:
        await assert_only_the_model_decides(rig, inputs, check, [script], batch=True)


async def test_tools_may_follow_a_model_that_the_check_names(rig, inputs):
    legs = "LOG=log srun ./model 'NORMAL END'; LOG=log srun ./model WORDS; srun -n 1 cat last >> log; srun true"
    named = SuccessCheck(text="NORMAL END", file="log", step="model")
    await assert_only_the_model_decides(rig, inputs, named, [legs], ranks=2, batch=True)
    sound = legs.replace("WORDS", "'NORMAL END'")
    assert "last step, `srun true`" in (await failures_of(rig, inputs, IN_LOG, [sound], batch=True))[sound]
    named.step = "mode"
    assert "no step's command has 'mode'" in (await failures_of(rig, inputs, named, [sound], batch=True))[sound]


async def test_a_move_does_not_forget_which_leg_wrote_the_text(rig, inputs, tmp_path):
    pause = f"touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    leg = """LOG=log srun sh -c './model "$SAYS"'"""
    options = {"inputs": inputs, "success": IN_LOG, "env": {"TOWLINE_WRITABLE": str(tmp_path)}, "batch": True}
    spec = await rig.spec(1, "sh", "-c", f"SAYS='NORMAL END' {leg}; {pause}; SAYS=FATAL {leg}", **options)
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert "did not itself give" in (await rig.launch(spec, nodes, checkpoint).report(Exited)).failure


async def test_what_a_steps_model_prints_is_never_taken_for_a_trace(rig, inputs):
    scripts = [
        """set -v; test -z "$1"; srun ./model "test 1: "WORDS | tee log; grep -q 'NORMAL END' log || :""",
        "set -x; srun ./model WORDS > log; grep -q 'NORMAL END' log || :",
    ]
    await assert_only_the_model_decides(rig, inputs, PRINTED, scripts, batch=True)


async def test_nor_does_the_trace_of_a_script_that_the_job_wrote_or_of_a_here_document(rig, inputs):
    check = "grep -q 'NORMAL END' log || :"
    checks = [
        f"""printf '%s\\n' '#!/bin/sh' 'set -x' "{check}" > leg; sh leg""",
        f"cat > leg.sh <<'LEG'\nset -x\n{check}\nLEG\nsh leg.sh; rm leg.sh",
        f"sh -x <<'LEG'\n{check}\nLEG",
        "bash verbose.sh",
    ]
    (inputs / "verbose.sh").write_text("set -v\nawk -f /dev/stdin log <<'AWK'\n/NORMAL END/ { good = 1 }\nAWK\n")
    scripts = [f"srun ./model WORDS > log; tail -n 1 log; {each}" for each in checks]
    await assert_only_the_model_decides(rig, inputs, PRINTED, scripts, batch=True)


@pytest.fixture
def serial(inputs):
    """`serial` says $SAYS, and `stage` runs it only as its first."""
    (inputs / "serial").write_text('#!/bin/sh\nhostname >/dev/null; echo "$SAYS"\n')
    (inputs / "stage").write_text("#!/bin/sh\n[ $1 != 1 ] || ./serial\n")
    for name in ("serial", "stage"):
        (inputs / name).chmod(0o755)
    return inputs


@pytest.mark.parametrize("queue", QUEUES)
async def test_the_last_leg_of_a_model_without_mpi_decides(rig, serial, queue):
    options = {"batch": True, "env": {"SAYS": "NORMAL END"}, "queue": queue}
    either = [
        "SAYS=WORDS ./serial | tee log; hostname; date",
        "srun ./serial 1 >log; SAYS=WORDS srun ./serial 2 | tee log",
    ]
    printed = [
        "srun ./serial 1 >leg.1; SAYS=WORDS srun ./serial 2 >leg.2; srun cat leg.1 leg.2",
        "./serial 1; SAYS= ./serial 2; SAYS=WORDS srun ./serial 3",
        "SAYS=WORDS srun ./serial >log; cat log; echo '[ $1 = 2 ] || cat <log' >show; sh show 1; sh show 2",
        "export SAYS=WORDS; exec ./serial",
    ]
    await assert_only_the_model_decides(rig, serial, PRINTED, either + printed, **options)
    await assert_only_the_model_decides(rig, serial, IN_LOG, either, **options)


@pytest.mark.parametrize("where", ["rank", "script", "step"])
async def test_several_programs_without_mpi_or_a_launcher_show_no_success(rig, serial, where):
    scripts = [
        "./serial 1 | tee log; SAYS=FATAL ./serial 2 | tee -a log",
        "./serial | tee log; SAYS=FATAL exec ./stage 2",
        "./serial >log; SAYS=FATAL sh serial --unlike the first; cat log",
        "./serial | tee log; (SAYS=FATAL env ./serial) & wait",
    ]
    scripts = [f"srun sh -c '{each}'" if where == "step" else each for each in scripts]
    for check in PRINTED, IN_LOG:
        failures = await failures_of(rig, serial, check, scripts, batch=where != "rank", env={"SAYS": "NORMAL END"})
        assert all("may be an earlier leg's" in (each or "") for each in failures.values()), failures


@pytest.mark.parametrize("queue", QUEUES)
async def test_a_script_may_give_the_text_after_its_only_step(rig, serial, queue):
    options = {"batch": True, "env": {"SAYS": "NORMAL END"}, "queue": queue}
    either = [
        "./serial; ./stage 2; srun touch grid; SAYS=WORDS ./serial | tee log",
        "srun ./model done && echo WORDS | tee log",
        "LOG=own srun ./model WORDS; ./stage 2; ./stage 2; tail own | tee log; rm own",
    ]
    for check in PRINTED, IN_LOG:
        await assert_only_the_model_decides(rig, serial, check, either, **options)
    unsound = {
        "srun true; srun true; echo NORMAL END": "did not itself give",
        "srun ./model FATAL; cat last": "may be a copy",
        "srun true; ./serial 1; SAYS=FATAL ./serial 2": "ran 2 programs",
        "srun sh -c 'echo waiting for NORMAL END; ./model FATAL'": "did not itself give",
    }
    for script, failure in (await failures_of(rig, serial, PRINTED, unsound, **options)).items():
        assert unsound[script] in (failure or ""), (script, failure)


@pytest.mark.parametrize("queue", QUEUES)
async def test_a_scripts_own_words_count_beside_their_trace(rig, serial, queue):
    scripts = [
        "set -x; ./serial && echo WORDS >>log; cat log; grep -q 'NORMAL END' log || :",
        "set -x; exec >log 2>&1; printf 'step 1'; grep -q 'NORMAL END' out || :; echo WORDS",
    ]
    await assert_only_the_model_decides(rig, serial, PRINTED, scripts[:1], batch=True, queue=queue)
    await assert_only_the_model_decides(rig, serial, IN_LOG, scripts, batch=True, queue=queue)


@pytest.mark.parametrize("piece_bytes", [1, 7, 300, 10**6])
def test_a_trace_is_told_from_other_lines_however_they_arrive(piece_bytes):
    long = "x " * 400
    lines = {f"+ echo {long}OK": False, f"1+ test {long}OK": False, "+zsh:1> echo OK": False, f"{long}OK": True}
    for line, counts in lines.items():
        data = f"+ {long}\n{line}\n{long}".encode()
        pieces = [data[at : at + piece_bytes] for at in range(0, len(data), piece_bytes)]
        assert holds_words(pieces, "OK") and holds_words(pieces, "OK", skips_traces=True) == counts


async def test_a_rank_without_mpi_cannot_print_an_old_log(rig, serial):
    scripts = ["cat last; SAYS=FATAL ./serial", "SAYS=FATAL ./serial; zcat old.gz", "exec cat last"]
    failures = await failures_of(rig, serial, PRINTED, scripts)
    assert all("may be a copy" in (each or "") for each in failures.values()), failures


async def test_a_move_does_not_forget_a_leg_without_a_launcher(rig, serial, tmp_path):
    pause = f"touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    options = {"inputs": serial, "success": PRINTED, "env": {"TOWLINE_WRITABLE": str(tmp_path)}}
    spec = await rig.spec(1, "sh", "-c", f"SAYS='NORMAL END' ./serial 1; {pause}; ./serial 2", **options)
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert "ran 2 programs" in (await rig.launch(spec, nodes, checkpoint).report(Exited)).failure


@pytest.mark.parametrize("queue", QUEUES)
async def test_an_old_log_counts_as_read_when_it_has_gone(rig, inputs, tmp_path, queue):
    script = f"gzip last; touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    script += "; srun sh -c './model FATAL >new; zcat last.gz | cat - new >log'"
    options = {"inputs": inputs, "success": IN_LOG, "env": {"TOWLINE_WRITABLE": str(tmp_path)}, "queue": queue}
    spec = await rig.spec(1, "sh", "-c", script, batch=True, **options)
    run = rig.launch(spec, nodes := await rig.add_nodes("a"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    assert "had read last," in (await rig.launch(spec, nodes, checkpoint).report(Exited)).failure
