"""A pilot that Slurm's accounting will never admit at its width is replaced by others."""

import pytest

from tests.site.test_odd_answers import Slurm
from tests.site.test_pilots import request
from tests.site.test_wall_times import POLICY
from tests.support.agent_rig import Rig
from towline.protocol.providers import PilotRequest
from towline.site.events import SubmitResult
from towline.site.providers import shell
from towline.site.providers.base import QueueRefusal


class Accounted(Slurm):
    limits = ()

    async def run(self, command, env, *_):
        most = {"ada": "", "ocean": "", "earth": "", "bob": "", "normal": ""} | dict(self.limits)
        if command[0] == "sbatch":
            reason = "QOSMaxWallDurationPerJobLimit" if "--time=120" in command else self.reason
            return shell.Finished("sbatch", 1, "", f"sbatch: error: {reason} {POLICY}")
        answers = {
            "7": "JobId=7 UserId=ada(5) Account=ocean QOS=normal Partition=long TRES=cpu=8,mem=4G,node=2",
            "accounts=ocean": f"Account=ocean UserName= Partition= ParentAccount=earth(2) GrpTRES={most['ocean']}\n"
            + "".join(f"Account=ocean UserName={user}(5) Partition= GrpTRES={most[user]}\n" for user in ("ada", "bob")),
            "accounts=earth": f"Account=earth UserName= Partition= ParentAccount= GrpTRES={most['earth']}",
            "qos=normal": f"QOS=normal(1) GrpTRES={most['normal']}",
        }
        said = answers.get(command[-1])
        return shell.Finished("", 0, said, "") if said else await super().run(command, env)


@pytest.mark.parametrize(
    ("reason", "most", "least"),
    [
        ("QOSMaxNodePerJobLimit", 2, None),
        ("QOSMaxCpuPerUserLimit", 2, None),
        ("AssocMaxMemPerJob", 2, None),
        ("QOSGrpNodeLimit", 2, None),
        ("Node count specification invalid", 1, None),
        ("QOSMinNode", None, 5),
        ("QOSMaxSubmitJobPerUserLimit", None, None),
        ("QOSMaxCpuPerNode", None, None),
        ("AssocGrpNodeMinutesLimit", None, None),
    ],
)
async def test_a_refusal_by_sbatch_says_which_width_to_try(describe, monkeypatch, reason, most, least):
    queue = Accounted(describe, monkeypatch, reason, partition="narrow")
    with pytest.raises(QueueRefusal) as refused:
        await queue.provider.submit(PilotRequest(id="p", nodes=4, wall_s=7200))
    assert refused.value.most_nodes == most
    assert refused.value.least_nodes >= least if least else not refused.value.least_nodes


def test_the_coordinator_hears_of_that_width():
    rig = Rig()
    rig.submit = lambda asked: SubmitResult(asked.id, "too wide", refused=True, most_nodes=1)
    rig.order(request("p"))
    rig.advance(1)
    assert (rig.pilots["p"].end, rig.pilots["p"].most_nodes) == ("refused", 1)


@pytest.mark.parametrize(
    ("limits", "verdict"),
    [
        ({"ocean": "cpu=N(0),node=1(0)"}, ("refused", 1)),
        ({"earth": "cpu=7(0),node=N(0)"}, ("refused", 1)),
        ({"ada": "mem=3000(0)"}, ("refused", 1)),
        ({"normal": "node=1(1)"}, ("refused", 1)),
        ({"ocean": "node=2(2)"}, ("waits", None)),
        ({"ocean": "node=0(0)"}, ("waits", None)),
        ({"bob": "node=1(0)"}, ("waits", None)),
        ({"ocean": "node=1(0)", "normal": "node=9(9)"}, ("waits", None)),
    ],
)
async def test_a_pilot_waits_for_its_group_only_if_it_could_fit_alone(describe, monkeypatch, limits, verdict):
    queue = Accounted(describe, monkeypatch, "AssocGrpNodeLimit")
    queue.limits = limits
    assert await queue.verdict() == verdict
