"""Remembers the processor baseline that each command has run with, so that it computes the same when it is repeated.

The memory outlives the jobs, since `towline run` removes its own. Files are no part of a command: a run changes them,
and runs that are compared should differ in nothing else.
"""

import hashlib

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Baseline, Job
from towline.coordinator.state.tables import Tables, encode
from towline.protocol.levels import LEVEL

MAX_BASELINES = 10_000
CHANGED = (
    "the sites that suit the processor baseline of its earlier runs can no longer hold it, "
    "so it has another, and the last bits of its results may differ from theirs"
)


def command_of(tables: Tables, job: Job) -> str:
    spec = tables.specs[job.id]
    programs = [(program.ranks, program.argv) for program in spec.programs]
    processors = sorted(spec.sites), spec.compiled_for, spec.any_vendor
    return hashlib.sha256(encode((job.user, programs, spec.member, processors))).hexdigest()[:32]


def recall_older_jobs(tables: Tables) -> None:
    """An earlier release kept a baseline only in its job. Such a row is stored once a repeat has used it."""
    for job in reversed(tables.jobs.values()):
        if job.cpu_flags and job.level < LEVEL and job.id in tables.specs and len(tables.baselines) < MAX_BASELINES:
            tables.baselines.setdefault(command_of(tables, job), Baseline(job.cpu_flags, job.submitted_at))


def store_recalled(tables: Tables, job: Job) -> None:
    """For a job that goes into the archive, where no later term would look for its baseline."""
    if job.cpu_flags and job.level < LEVEL and (baseline := tables.baselines.get(command := command_of(tables, job))):
        tables.baselines.put(command, baseline)


def remember(context: Context, job: Job, cpu_flags: list[str]) -> None:
    """For the job's first launch, which fixes its baseline."""
    baselines, command = context.tables.baselines, command_of(context.tables, job)
    if not cpu_flags:
        return
    if command in baselines and baselines[command].cpu_flags != cpu_flags:
        context.narrate(job, "baseline", CHANGED)
    baselines.put(command, Baseline(cpu_flags, context.unix_s))
    if len(baselines) > MAX_BASELINES:
        for key in sorted(baselines, key=lambda key: baselines[key].used_at)[: MAX_BASELINES // 100]:
            baselines.drop(key)
