"""The record of a script's calls of `sbatch`."""

import random

from towline.protocol.jobs import JobSpec
from towline.protocol.queue_calls import MOST_CALLS_BYTES, SubmitCall, pack, unpack
from towline.protocol.queue_job import QueueJob


def test_a_long_script_is_stored_once_for_all_its_calls():
    scripts, calls = [random.Random(seed).randbytes(50_000) for seed in range(2)] * 100, []
    for script in scripts:
        spec = JobSpec(programs=[], inputs="", queue=QueueJob(queue="slurm", script=script))
        calls.append(pack(SubmitCall(spec=spec), calls))
    assert sum(map(len, calls)) < MOST_CALLS_BYTES
    assert [unpack(calls, index).spec.queue.script for index in range(len(calls))] == scripts
