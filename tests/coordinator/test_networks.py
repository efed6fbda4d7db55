"""What the coordinator makes of the networks that proxies have chosen, and of one that fails."""

import functools

import pytest

from tests.simulation import nodes
from tests.support.scene import Scene
from towline.coordinator.state.nodes import networks
from towline.coordinator.state.records import Pilot, ProviderFailure, Site
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol import api
from towline.protocol.base import Endpoint
from towline.protocol.causes import NetworkFault
from towline.protocol.deployment import SiteConfig
from towline.protocol.site import NodeInfo, PilotNews

ON_CXI = functools.partial(NodeInfo, network="cxi", why_network="it has passed")


def described(scene):
    return {site.name: site.network for site in scene.ask(api.GetSites())}


def test_a_provider_that_has_failed_costs_one_restart_and_new_pilots_avoid_it_too(monkeypatch):
    monkeypatch.setattr(nodes, "NodeInfo", ON_CXI)
    on_nodes, resume = [], NodeIncarnation._resume
    monkeypatch.setattr(NodeIncarnation, "_resume", lambda self: on_nodes.append(self) or resume(self))
    scene = Scene(compute="b")
    job = scene.submit(ranks=4, steps=5000)
    scene.until(lambda: scene.gangs and scene.gangs[-1].steps >= 2)
    assert described(scene) == {"a": "", "b": "cxi: it has passed", "c": ""}
    fault = functools.partial(NetworkFault, provider="cxi")
    scene.gangs[-1].hosted_launches[on_nodes[0].context.node].node.host.soon(on_nodes[0].break_off, "no answer", fault)
    scene.until(lambda: scene.record(job).epoch == 2 and scene.record(job).ranks == "running")
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).epoch == 3 and scene.record(job).ranks == "running")
    assert [each.network for each in scene.status(job).incarnations] == ["cxi", "tcp", "tcp"]
    assert {node.network for node in scene.gangs[-1].launch.nodes} == {"tcp"} and not scene.record(job).retries_used
    assert described(scene)["b"].startswith("tcp: cxi is avoided") and described(scene)["b"].endswith("no answer")


def pilot_of(*infos, requested_at=0.0):
    news = PilotNews(id="p", state="running", node_count=len(infos), nodes=list(infos))
    return Pilot(site="b", news=news, requested_at=requested_at)


def test_a_pilot_that_is_requested_a_day_after_a_failure_tries_the_provider_again():
    node = ON_CXI(endpoint=Endpoint("b", "n:1"), slots=1)
    site = Site(failed_providers={"cxi": ProviderFailure(failed_at=100.0, text="no answer")})
    pilots = [pilot_of(node, requested_at=at) for at in (0, 99 + networks.AVOIDED_FOR_S, 101 + networks.AVOIDED_FOR_S)]
    assert [networks.network_for(site, pilot, node) for pilot in pilots] == ["tcp", "tcp", "cxi"]


def test_nodes_that_differ_from_the_rest_of_their_pilot_are_named():
    good = ON_CXI(endpoint=Endpoint("b", "n:1"), slots=1)
    bad = NodeInfo(endpoint=Endpoint("b", "m:1"), slots=1, why_network="cxi failed its check")
    networks.note_choice(site := Site(), pilot_of(bad, good, good))
    assert networks.describe(site, "auto") == "cxi: it has passed; but not on 1 of its nodes: cxi failed its check"


@pytest.mark.parametrize("setting", ["", "TCP", "verbs ofi_rxm", "a;b;c", "../shm", "x" * 25])
def test_a_setting_that_can_name_no_provider_is_refused(setting):
    with pytest.raises(ValueError, match="network must be"):
        SiteConfig(network=setting)
