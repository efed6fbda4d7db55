"""Submits the ensemble, asks for a status every second, and saves every history and result for `report.py`."""

import collections
import hashlib
import itertools
import json
import random
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.wide_ensemble.timetable import CALM
from towline.client import Client, Job
from towline.protocol.base import Refusal
from towline.protocol.jobs import ENDED

_FULL_LOOK_EVERY = 5
_READERS = 8


def _submit(client, args, inputs, members, sites, **options):
    command = ["./member", *map(str, (args.rank_mb, args.steps, args.step_ms)), "{member}", "sleep"]
    job = Job(
        command=command,
        ranks=args.ranks,
        input=str(inputs),
        array=f"1-{members}",
        time=f"{args.steps * args.step_ms // 1000}s",
        sites=sites,
        **options,
    )
    return client.submit(job)


def _move_once(client, jobs, after_s):
    """Drains the site at which the first of them runs. Returns when."""
    while any(each.state != "running" for each in client.jobs(jobs)):
        time.sleep(1)
    time.sleep(after_s)
    [source] = client.status(jobs[0]).incarnations[-1].sites
    print(f"draining {source}", flush=True)
    ordered_at = time.time()
    client.drain(source)
    return ordered_at


def _watch(client, jobs, record, give_up_at):
    for tick in itertools.count():
        asked_at, is_full = time.time(), tick % _FULL_LOOK_EVERY == 0
        try:
            statuses = client.jobs(jobs) if is_full else [client.status(random.choice(jobs))]
        except Refusal as error:
            print(error, flush=True)
            statuses = []
        if not is_full:
            record["status_s"].append(time.time() - asked_at)
        elif statuses:
            states = collections.Counter(each.state for each in statuses)
            print(f"{asked_at - record['began_at']:5.0f} s: {dict(states)}", flush=True)
            if states.keys() <= ENDED:
                return
        if asked_at > give_up_at:
            return
        time.sleep(1)


def _results(home, jobs, top):
    with Client(home, patience_s=60) as client:
        client.fetch_all({job: top / job for job in jobs})
        return {
            job: {
                "stdout": b"".join(client.logs(job)).decode(),
                "history": hashlib.sha256((top / job / "history").read_bytes()).hexdigest(),
                "step_ends": [float(word) for word in b"".join(client.logs(job, stderr=True)).split()],
            }
            for job in jobs
        }


def run(args, layout):
    sites = list(layout.storage_sites)
    controls = len(layout.sites[CALM].first_ends_s) if CALM in layout.sites else 0
    with tempfile.TemporaryDirectory() as name, Client(args.home, patience_s=60) as client:
        (inputs := Path(name) / "in").mkdir()
        shutil.copy(args.program, inputs / "member")
        time.sleep(max(0, args.at - time.time()))
        record = {"ranks": args.ranks, "rank_mb": args.rank_mb, "steps": args.steps, "status_s": []}
        record["began_at"] = time.time()
        record["members"] = _submit(client, args, inputs, args.members, sites)
        record["controls"] = _submit(client, args, inputs, controls, [CALM], checkpoint_every="24h") if controls else []
        if args.move_after_s:
            record["move_ordered_at"] = _move_once(client, record["members"], args.move_after_s)
        _watch(client, jobs := record["members"] + record["controls"], record, record["began_at"] + args.most_s)
        statuses, record["ended_at"] = client.jobs(jobs), time.time()
        record["statuses"] = {each.id: each for each in statuses}
        record |= {"sites": client.sites(), "stories": {job: client.story(job) for job in jobs}, "results": {}}
        (path := args.out / "record.json").write_text(json.dumps(msgspec.to_builtins(record)))
        complete = [each.id for each in statuses if each.state == "completed"]
        shares = [complete[first::_READERS] for first in range(min(_READERS, len(complete)))]
        with ThreadPoolExecutor(_READERS) as pool:
            for results in pool.map(lambda share: _results(args.home, share, Path(name)), shares):
                record["results"] |= results
        path.write_text(json.dumps(msgspec.to_builtins(record)))
        print(f"saved, with the results read in {time.time() - record['ended_at']:.0f} s", flush=True)
