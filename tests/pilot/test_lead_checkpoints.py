"""When a lead cuts, in orders of events that whole jobs seldom meet. Its cutter is a stand-in."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from towline.host.tasks import Wakeup
from towline.pilot.contracts import CannotCut
from towline.pilot.lead import checkpoints
from towline.protocol.base import Incarnation
from towline.protocol.delivery import DeliveryTerms
from towline.protocol.orders import BetweenSteps, TakeCut
from towline.protocol.transfers import Urgency

INCARNATION = Incarnation("1", 1)


async def settle():
    for _ in range(50):
        await asyncio.sleep(0)


async def start_lead(**deliveries):
    cutter = AsyncMock(problem=Mock(), deliveries=AsyncMock(**{"must_wait": False, "terms": None, **deliveries}))
    lead = SimpleNamespace(cutter=cutter, failures=asyncio.Queue())

    async def capture(**_):
        raise await lead.failures.get()

    cutter.capture.side_effect, events = capture, AsyncMock(note=Mock(), are_due=False)
    lead.cuts = checkpoints.Checkpoints(
        INCARNATION, cutter, events, 600.0, Wakeup(), Mock(), only_between_steps=False, is_idle=lambda: False
    )
    lead.serving = asyncio.create_task(lead.cuts.serve_orders())
    await settle()
    return lead


def test_an_unasked_cut_drops_no_file_and_leaves_the_job_delivering():
    async def main():
        lead = await start_lead(terms=DeliveryTerms(owner="1", delivered=bytes(32), batch_bytes=100))
        lead.cuts.cut_unasked()
        assert lead.cutter.deliveries.terms == DeliveryTerms(owner="1", batch_bytes=100)

    asyncio.run(main())


def test_ranks_that_are_parked_for_their_output_have_yet_to_be_saved():
    async def main():
        lead = await start_lead(must_wait=True)
        assert lead.cuts.keeps_parked and not lead.cuts.is_saving
        lead.cuts.cut_unasked()
        await settle()
        assert lead.cuts.is_saving and lead.cutter.capture.call_count == 1

    asyncio.run(main())


def test_an_order_that_misses_its_boundary_behind_a_failing_cut_does_not_wait_for_the_next(monkeypatch):
    monkeypatch.setattr(checkpoints, "_SHORTEST_LEG_S", 0.0)

    async def main():
        lead = await start_lead()
        lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=1))
        await settle()
        start = asyncio.create_task(lead.cuts.hold_start(BetweenSteps(incarnation=INCARNATION)))
        await settle()
        lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=2, stay_parked=True))
        await settle()
        lead.failures.put_nowait(CannotCut("a store is away"))
        await settle()
        assert lead.cutter.capture.call_count == 2
        start.cancel()

    asyncio.run(main())


async def test_no_cut_builds_on_what_was_copied_ahead_of_one_that_then_failed():
    lead = await start_lead()
    lead.cutter.start_afresh = Mock()
    lead.cutter.capture.side_effect = [Mock(), CannotCut("a rank did not park")]
    lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=1, copy_to=["a", "b"], stay_parked=True, head_start_s=1e-9))
    while lead.cutter.capture.call_count < 2:
        await asyncio.sleep(0)
    await settle()
    assert lead.cutter.store.called and lead.cutter.start_afresh.called
    lead.serving.cancel()


@pytest.mark.parametrize("urgency", [Urgency.PERIODIC, Urgency.RESCUE])
async def test_a_last_resort_calls_off_a_periodic_cut_but_not_one_that_races_the_same_end(urgency):
    lead = await start_lead()
    lead.cutter.capture.side_effect = None

    async def store(*_, **__):
        await asyncio.Event().wait()

    lead.cutter.store.side_effect = store
    lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=1, urgency=urgency))
    await settle()
    lead.cuts.cut_unasked()
    await settle()
    assert lead.cutter.store.call_count == (2 if urgency == Urgency.PERIODIC else 1)
    lead.serving.cancel()


@pytest.mark.parametrize("stay_parked", [False, True])
async def test_parked_ranks_are_not_let_go_before_a_second_try(stay_parked):
    lead = await start_lead()
    lead.cutter.capture.side_effect = None
    lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=1, stay_parked=True))
    await settle()
    lead.cuts.order(TakeCut(incarnation=INCARNATION, cut=2, stay_parked=stay_parked))
    await settle()
    calls = [name for name, *_ in lead.cutter.mock_calls if name in ("capture", "end")]
    assert calls == (["capture", "capture"] if stay_parked else ["capture", "end", "capture", "end"])
    lead.serving.cancel()
