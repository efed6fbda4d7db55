"""The #TOWLINE lines of a chain whose specs are as 1d6c495b stored them."""

import pytest
from msgspec.structs import replace

from towline.batch.earlier_chains import with_own_lines
from towline.batch.next_jobs import Caller, next_job
from towline.batch.whole_nodes import whole_nodes_of
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, Program, SuccessCheck
from towline.protocol.levels import LEVEL
from towline.protocol.queue_job import QueueJob
from towline.protocol.settings import Submitter

LINES = ["-n 2 --time=90s --site a", "--success-text 'ALL DONE'", """--after "awk '{print $1}' ${LOG}" --stdin in"""]


def script(lines):
    return "\n".join(["#!/bin/sh", "#SBATCH -n 1", *(f"#TOWLINE {line}" for line in lines), "srun ./model\n"])


def stored(lines, *, is_first=False, **fields):
    queue = QueueJob(queue="slurm", own_directives=lines, script=b"" if is_first else script(lines).encode())
    program = Program(ranks=1, argv=["sh"], executable="sh")
    return JobSpec(programs=[program], inputs="0" * 64, batch=True, queue=queue, **fields)


def submitted_by(spec, lines, *options):
    caller = Caller(spec, "1", "/run", {}, {}, Submitter(), 0o22, {}, LEVEL, whole_nodes_of(None))
    return next_job("slurm", [*options, "leg"], script(lines), caller, "2").spec


def test_every_later_leg_gets_what_its_lines_say():
    leg = stored(LINES)
    for _ in range(3):
        leg = submitted_by(leg, LINES)
        assert (leg.ranks, leg.time_s, leg.stdin, leg.after) == (2, 90, "in", "awk '{print $1}' ${LOG}")
        assert leg.success.text == "ALL DONE" and with_own_lines(leg) == leg
    assert submitted_by(leg, LINES, "-n", "3").ranks == 3
    plot = submitted_by(leg, [])
    assert (plot.ranks, plot.success, plot.after) == (1, None, None)
    assert submitted_by(plot, LINES).success == leg.success


def test_a_leg_that_was_queued_already_gets_its_check_and_commands():
    leg = with_own_lines(stored(LINES))
    assert (leg.success.text, leg.stdin) == ("ALL DONE", "in") and leg.after


def test_what_only_the_first_submission_knew_is_passed_on_or_the_call_is_refused():
    lines, check = ["--success-text 'run {member} done'"], SuccessCheck(text="run 7 done", file="log")
    leg = stored(lines, is_first=True, success=check)
    for _ in range(2):
        leg = submitted_by(leg, lines)
        assert leg.success == check
    with pytest.raises(Refusal, match="has not kept what --success-text stood for"):
        submitted_by(replace(leg, success=None), lines)
