"""A pilot that a queue refuses for its length is asked for again, shorter."""

import json
import re

import pytest

from towline.protocol.providers import PbsConfig, PilotRequest, SlurmConfig
from towline.site.providers import open_provider, shell
from towline.site.providers.base import QueueRefusal, Site

POLICY = "Job violates accounting/QOS policy (job submit limit, user's size and/or time limits)"
PBS_LIMITS = "qsub: Job violates queue and/or server resource limits"


def refusing_beyond(monkeypatch, most_minutes, words):
    asked = []

    async def run(command, *_):
        found = re.search(r"--time=(\d+)|walltime=(\d+):(\d+)", " ".join(command))
        asked.append(int(found[1] or 60 * int(found[2]) + int(found[3])))
        return shell.Finished(command[0], 1, "", words) if asked[-1] > most_minutes else shell.Finished("", 0, "7", "")

    monkeypatch.setattr(shell, "run", run)
    return asked


@pytest.mark.parametrize(
    ("config", "words"),
    [
        (SlurmConfig, f"QOSMaxCpuMinutesPerJobLimit {POLICY}"),
        (PbsConfig, PBS_LIMITS),
        (PbsConfig, "qsub: Job rejected by all possible destinations"),
    ],
)
async def test_the_length_that_was_accepted_is_remembered(describe, monkeypatch, config, words):
    provider, asked = open_provider(describe(config()), "here"), refusing_beyond(monkeypatch, 200, words)
    for id in ("p1", "p2"):
        await provider.submit(PilotRequest(id=id, nodes=1, wall_s=12 * 3600))
    assert asked == [720, 360, 180, 180]


@pytest.mark.parametrize(
    ("words", "tries"),
    [(POLICY, [40, 20, 10]), (f"QOSMaxSubmitJobPerUserLimit {POLICY}", [40]), ("Invalid account", [40])],
)
async def test_a_refusal_for_another_cause_stands_and_teaches_nothing(describe, monkeypatch, words, tries):
    provider, asked = open_provider(describe(SlurmConfig()), "here"), refusing_beyond(monkeypatch, 0, words)
    for id in ("p1", "p2"):
        with pytest.raises(QueueRefusal, match=re.escape(words)):
            await provider.submit(PilotRequest(id=id, nodes=1, wall_s=2400))
    assert asked == 2 * tries


@pytest.mark.parametrize(
    ("comment", "edits"),
    [
        ("Not Running: Job would cross dedicated time boundary", ["min_walltime=3600,max_walltime=12:00:00"]),
        ("Not Running: Job would conflict with reservation or top job", []),
    ],
)
async def test_pbs_may_shorten_a_pilot_that_would_reach_into_a_dedicated_time(describe, monkeypatch, comment, edits):
    home, made = describe(PbsConfig()), []
    job = {"Job_Name": Site(home, "here").queue_name("p"), "job_state": "Q", "comment": comment}
    job["Resource_List"] = {"nodect": 1, "walltime": "12:00:00"}

    async def run(command, *_):
        made.extend([command[2]] if command[0] == "qalter" else [])
        said = {"qselect": "7.server", "qstat": json.dumps({"Jobs": {"7.server": job}})}
        return shell.Finished(command[0], 0, said.get(command[0], ""), "")

    monkeypatch.setattr(shell, "run", run)
    provider = open_provider(home, "here")
    for _ in range(2):
        assert [each.state for each in await provider.poll()] == ["queued"]
    assert made == edits
