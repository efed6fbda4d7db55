"""How much room a job asks for when the stores have refused its cut."""

import asyncio

from tests.support.rig import Rig
from towline.protocol.orders import CutFailed, CutStored, TakeCut


async def test_a_refused_cut_counts_data_that_its_nodes_share_only_once(tmp_path):
    async def cut_under(quota_mb):
        (gates := tmp_path / str(quota_mb) / "gates").mkdir(parents=True)
        rig = Rig(gates.parent)
        [config] = rig.home.deployment.sites["a"].stores
        config.quota_bytes, config.direct = quota_mb << 20, False
        rig.home.save(rig.home.deployment)
        async with rig:
            script = "seq 2000000 > $(mktemp -p .); mktemp -p $0; sleep 900"
            spec = await rig.spec(4, "sh", "-c", script, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
            run = rig.launch(spec, await rig.add_nodes(*"aaaa"))
            async with asyncio.timeout(120):
                while len(list(gates.iterdir())) < 4:
                    await asyncio.sleep(0.05)
            run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
            return await run.report(CutStored | CutFailed)

    refused = await cut_under(12)
    assert refused.cause.no_room and isinstance(await cut_under(55), CutStored)
    assert 14 << 20 < refused.cause.tried_bytes <= 55 << 20
