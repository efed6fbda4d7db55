"""Submits the ensemble, and checks each member against a computation that uses no MPI."""

import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.ensemble import report_member

PAGE_WORDS, HALO_WORDS, STEPS_PER_RECORD = 512, 4096, 25  # as in programs/member.c


def _mix(x):
    x = x + np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ x >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ x >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return x ^ x >> np.uint64(31)


def expected(ranks, rank_mb, steps, seed):
    """The stdout and the history file of programs/member.c."""
    words = rank_mb << 17
    sums = _mix(np.arange(ranks, dtype=np.uint64) | np.uint64(seed << 32))
    # state[k, rank, page] is word k of that page, so that one step's words lie together.
    places = np.arange(words, dtype=np.uint64).reshape(-1, PAGE_WORDS).T
    state = [_mix(sums[:, None] + column) for column in places]
    total, history = np.uint64(0), []
    for step in range(1, steps + 1):
        column = state[step % PAGE_WORDS] = _mix(state[step % PAGE_WORDS] ^ total)
        sums = sums + column.sum(axis=1)
        sums = _mix(sums ^ np.roll(sums, 1))
        total = np.bitwise_xor.reduce(sums)
        if step % STEPS_PER_RECORD == 0:
            first_words = np.array([column[0, : HALO_WORDS // PAGE_WORDS] for column in state]).T
            history += [total.tobytes(), first_words.tobytes()]
    for column, place in zip(state, places, strict=True):
        sums = sums + (column * (np.uint64(2) * place + np.uint64(1))).sum(axis=1)
    return f"{int(np.bitwise_xor.reduce(sums)):016x}\n", b"".join(history)


class _Towline:
    def __init__(self, home):
        self._env = os.environ | {"TOWLINE_HOME": str(home)}

    def __call__(self, *argv):
        command = [sys.executable, "-m", "towline", *map(str, argv)]
        return subprocess.run(command, env=self._env, stdout=subprocess.PIPE, text=True, check=True).stdout

    def json(self, verb, *argv):
        return json.loads(self(verb, "--json", *argv))


def run(args):
    towline = _Towline(args.home.absolute())
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "in").mkdir()
        shutil.copy(args.program, top / "in/member")
        options = ["-n", args.ranks, "--array", f"1-{args.members}", "--input", top / "in"]
        options += ["--time", f"{args.steps * args.step_ms // 1000}s"]
        command = ["./member", args.rank_mb, args.steps, args.step_ms, "{member}", "sleep"]
        began_at = time.time()
        jobs = towline.json("submit", *options, "--", *command)["jobs"]
        towline("wait", *jobs)
        makespan_s = time.time() - began_at
        print(f"makespan {makespan_s:.1f} s", flush=True)
        ends = [np.array(towline("logs", job, "--stderr").split(), dtype=float) for job in jobs]
        step_s = statistics.median(np.median(np.diff(each)) for each in ends)
        for seed, job in enumerate(jobs, 1):
            towline("fetch", job, top / job)
            found = towline("logs", job), (top / job / "history").read_bytes()
            if found != expected(args.ranks, args.rank_mb, args.steps, seed):
                sys.exit(f"job {job} has a wrong result")
            report_member(args, towline, job, began_at, step_s)
    sent_bytes = sum(site["sent_bytes"] for site in towline.json("sites"))
    print(f"every result is right; median step {step_s * 1e3:.0f} ms, {sent_bytes / 1e9:.1f} GB sent, ", end="")
    print(f"lost {makespan_s - args.steps * step_s:.1f} s")
