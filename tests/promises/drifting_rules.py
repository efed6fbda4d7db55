"""Judges what a model that draws at random has printed and written: it must all be of the one run that ended."""

import functools
import itertools
import operator


def drifting_breaches(record, submission):
    """Yields the number of a promise, and how it was broken."""
    job = submission.job
    for result in record.all("fetched", job) if getattr(submission, "program", "") == "drifter" else ():
        ends = [each for each in record.notes(job).processes.values() if each.notes[-1].kind == "e"]
        ended = [[each for each in ends if each.rank == rank] for rank in range(submission.ranks)]
        written = [result.orders.get(f"order.drawn.{rank}", "") for rank in range(submission.ranks)]
        if written not in map(_lines_of, itertools.product(*ended)) or result.drawn != "".join(written):
            yield 4, "what it printed and wrote is not what one run drew"
        for watched in record.all("watched", job):
            if (watched.drawn, watched.whole_stdout) != (result.drawn, result.whole_stdout):
                yield 0, "its live output, with its corrections, differs from what was committed"
        if any(drained.orders != result.orders for drained in record.all("drained", job)):
            yield 0, "repeated fetches into its input directory left lines of another run"


def _lines_of(processes):
    """Of each rank, as `say_drawn` in drifter.c makes them."""
    draws = [[note.message[0] for note in process.history() if note.kind == "d"] for process in processes]
    sums = (functools.reduce(operator.xor, step) for step in zip(*draws, strict=False))
    totals = list(itertools.accumulate(sums, lambda total, each: (total * 3 + each) % 2**64))
    return [
        "".join(f"drawn rank {rank} step {step} {total:0{16 + own[step] % 64}x}\n" for step, total in enumerate(totals))
        for rank, own in enumerate(draws)
    ]
