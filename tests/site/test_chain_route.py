"""No other site restarts for one whose daemons' batch job has no way out."""

import asyncio

import pytest

from tests.site.test_chain import address_of, described, port, turns_in  # noqa: F401
from towline.admin import at_site
from towline.admin.change import Change
from towline.admin.requests import Applied, Update, Updated
from towline.admin.rollout import Rollout
from towline.admin.service import Health
from towline.protocol.base import Refusal
from towline.site.chain.keeper import Keeper


async def test_a_site_is_refused_until_its_job_has_reached_a_gateway(tmp_path, monkeypatch, port):  # noqa: F811
    turns = turns_in(tmp_path, east={"gateways": [{"address": address_of(port), "public": address_of(port)}]})
    keeper = Keeper(turns, "job", "127.0.0.1")
    keeper._turn = turns.take(keeper._turn)
    noting = asyncio.create_task(keeper._note_route())
    monkeypatch.setenv("TOWLINE_HOME", str(tmp_path))
    monkeypatch.setattr(at_site, "_ROUTE_WITHIN_S", 0.2)
    site, update = at_site._Site("west"), Update(files={}, applied=Applied("", [], "settings"), needs_route=True)
    site._receive = site._run = lambda *_: None
    site._applied, site._updated = lambda: update.applied, lambda: Updated(is_queued=False, warnings=[])
    with pytest.raises(Refusal, match="--via"):
        await asyncio.to_thread(site.answer, update)
    port.listen()
    await noting
    assert not site.answer(update).is_queued


@pytest.mark.parametrize(
    ("before", "after", "is_led", "is_checked"),
    [
        ({}, {"daemons": "batch"}, True, True),
        ({}, {"daemons": "batch"}, False, False),  # all sites are down, and this one starts first
        ({}, {"daemons": "batch", "via": "ssh west"}, True, False),
        ({"daemons": "batch", "via": "ssh west"}, {"daemons": "batch"}, True, True),
        ({"daemons": "batch"}, {"daemons": "batch"}, True, False),
    ],
)
def test_only_a_new_route_to_a_gateway_that_runs_is_checked(before, after, is_led, is_checked):
    rollout = object.__new__(Rollout)
    rollout._change, rollout._health = Change(described(**before), described(**after)), Health(is_led=is_led)
    assert rollout._has_untried_route("west") == is_checked
