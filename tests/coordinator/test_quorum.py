"""A lone coordinator starts with one witness away, and never without a promise. All of it is simulated."""

from unittest import mock

import pytest

from tests.coordinator.test_broken_simulated_builds import edited
from tests.simulation.breach import Breach
from tests.simulation.replicas import ControlStore
from tests.simulation.voters import Trial
from tests.support.scene import Scene
from towline.coordinator.control.lineage import Lineage
from towline.coordinator.control.quorum import QUORUM_KEY, AgentVoter, Name, Quorum, choose_voters
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import AgentConfig, SiteConfig, StoreConfig
from towline.protocol.mirror import AgentMark
from towline.site.marks import MarkFile


def settled(sites="ab", compute="b"):
    scene = Scene(sites, compute=compute, mirrored=True)
    scene.submit(steps=10_000)
    scene.wait(5)
    return scene


def restart(scene):
    scene.replicas[0].host.crash()
    scene.replicas[0].start()


def jobs_shown(scene):
    scene.until(lambda: scene.find_leader(None))
    scene.wait(scene.deployment.timing.lease_s + 2)  # for the agents
    return [job.id for job in scene.ask(api.GetJobs(ids=[]))]


@pytest.mark.parametrize(("sites", "away"), [("ab", 0), ("ab", 1), ("abc", 1)])
def test_a_restart_with_one_witness_away_answers_and_takes_new_jobs(sites, away):
    scene = settled(sites)
    scene.stores.servers["b"][away].stop(10_000)
    for jobs in (["1"], ["1", "2"]):
        restart(scene)
        assert jobs_shown(scene) == jobs
        scene.submit()


def test_an_older_disk_waits_for_the_only_witness_that_has_a_job():
    scene = settled()
    holder, other = scene.stores.servers["b"]
    older = ControlStore(scene.control.term, scene.control.records)
    own_site = [(each, each.disk.copy_mirror()) for each in scene.stores.servers["a"]]
    other.stop(20)
    job = scene.submit(steps=10_000)
    holder.stop(100)
    scene.replicas[0].host.crash()
    scene.control, scene.lost_a_disk = older, True
    for server, mirror in own_site:
        server.stop(1)
        server.disk.put_back_mirror(mirror)
    scene.wait(25)
    scene.replicas[0].start()
    with pytest.raises(Refusal, match="waits for store 0 at b"):
        jobs_shown(scene)
    scene.wait(100)
    assert job in jobs_shown(scene)


def test_one_witness_alone_confirms_nothing_until_an_agent_is_back():
    scene = settled()
    [agent] = scene.agents["b"]
    scene.stores.servers["b"][1].stop(10_000)
    agent.host.crash()
    with pytest.raises(Refusal, match="not confirmed"):
        scene.ask(api.Cancel(ids=["1"]))
    agent.start(agent.saved[-1])
    scene.ask(api.Cancel(ids=["1"]))


@pytest.mark.parametrize("first", [0, 5])
def test_no_seed_loses_a_promise(first):
    assert sum(Trial(seed).run()["terms_without_a_witness"] for seed in range(first, first + 5))


BROKEN = {
    "one voter is enough": edited(Quorum, "_two_have", "min(VOTES, len(voters))", "min(1, len(voters))"),
    "an agent's mark is ignored": edited(
        AgentVoter, "_bring_up", " <= self._first.proven and held.term < self._wanted.term", ""
    ),
}


@pytest.mark.parametrize("rule", BROKEN)
def test_the_seeds_notice_a_broken_rule(rule):
    with mock.patch.object(*BROKEN[rule]()), pytest.raises(Breach, match="was proven without"):
        for seed in range(200):
            Trial(seed).run()


def test_while_the_list_changes_both_lists_must_have_a_commit_and_no_start_does_without_a_witness():
    stores = [Name("store", "b", place) for place in range(2)]
    old, new = Name("agent", "b", 0), Name("agent", "b", 1)
    voters = {name: mock.Mock(revision=5, vouches=True) for name in [*stores, old, new]}
    quorum = Quorum(None, [old, *stores], voters.get)
    assert not quorum.vouches and quorum.begin_change()
    quorum.end_change()
    quorum = Quorum(quorum.record()[QUORUM_KEY], [new, *stores], voters.get)
    assert quorum.vouches and quorum.begin_change()
    quorum = Quorum(quorum.record()[QUORUM_KEY], [old, *stores], voters.get)  # the edit is undone
    assert not quorum.vouches
    voters[stores[0]].revision = 7
    for ahead, behind in [(old, new), (new, old)]:
        voters[ahead].revision, voters[behind].revision = 7, 5
        assert quorum.has(5) and not quorum.has(6)


@pytest.mark.parametrize(
    ("held", "vouches"),
    [
        (AgentMark(term=4, proven=(4, 50)), True),
        (AgentMark(term=4, proven=(4, 51)), False),
        (AgentMark(term=5, proven=(4, 50)), False),
        (AgentMark(term=4), False),
    ],
)
async def test_an_agent_vouches_only_with_an_older_mark_and_an_unproven_term_gives_it_only_its_number(held, vouches):
    channel = mock.Mock(call=mock.AsyncMock(return_value=held))
    agent = AgentVoter(None, None, 5, Lineage(4, 50, (4, 50)))
    await agent._bring_up(channel)
    assert agent.vouches == vouches
    assert [call.args[0].mark for call in channel.call.call_args_list] == [AgentMark(), AgentMark(term=5)]


@pytest.mark.parametrize(
    ("hosts", "count"),
    [
        ({"b": ("s0 s1", "login")}, 3),
        ({"b": ("one one", "one")}, 3),
        ({"b": ("s0 s1", "s0 s1")}, 4),
        ({"b": ("s0", "login"), "c": ("s0", "login")}, 4),
        ({"b": ("s0 s1", ""), "c": ("s0 s1", "")}, 4),
        ({"b": ("s0 s1", "")}, 0),
        ({"b": ("s0", "login1 login2")}, 0),
        ({"b": ("s0 s1", "s0")}, 0),  # s1 would be alone without s0
        ({"b": ("s0 s1", "login"), "c": ("s0", "")}, 0),  # c would be alone without b
        ({"a": ("s0 s1", "login")}, 0),
    ],
)
def test_a_second_voter_is_asked_for_only_where_no_one_fault_takes_it_away(hosts, count):
    sites = {
        site: SiteConfig(
            stores=[StoreConfig(address=f"{host}:1", path="") for host in stores.split()],
            agents=[AgentConfig(address=f"{host}:2", path="") for host in agents.split()],
        )
        for site, (stores, agents) in hosts.items()
    }
    witnesses = [Name("store", name, place) for name, site in sites.items() for place in range(len(site.stores))]
    assert len(choose_voters(mock.Mock(sites=sites), "a", witnesses)) == count


def test_a_mark_never_falls_and_no_flipped_bit_passes_for_another(tmp_path):
    path, high = tmp_path / "new" / "mark", AgentMark(term=7, proven=(6, 500))
    assert MarkFile(path).raise_to(AgentMark()) == AgentMark()
    MarkFile(path).raise_to(high)
    assert MarkFile(path).raise_to(AgentMark(term=5, proven=(5, 900))) == high
    intact = path.read_bytes()
    for place in range(len(intact)):
        path.write_bytes(intact[:place] + bytes([intact[place] ^ 1]) + intact[place + 1 :])
        assert MarkFile(path).raise_to(AgentMark()) == AgentMark()
