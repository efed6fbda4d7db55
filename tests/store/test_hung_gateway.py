"""Calls to another site's store go round a gateway whose process hangs. The lease outlasts the test."""

import asyncio
import signal

from tests.store.steps import write
from tests.support.stores import Stores


async def test_a_leaders_call_leaves_a_connection_through_a_frozen_gateway(tmp_path):
    """The first call leaves a connection open. Each gateway is frozen in turn, so one of them has it."""
    async with Stores(tmp_path, servers=1, gateways=2, lease_s=600) as stores, asyncio.timeout(120):
        root, _ = await write(stores.client("a"), "a", sizes=[1000])
        admin = stores.admin()
        size_bytes = await admin.make_durable(root, "b", ["a"])
        for index in range(2):
            gateway = stores.processes["gateway", "b", index]
            gateway.send_signal(signal.SIGSTOP)
            assert await admin.make_durable(root, "b", ["a", "b"], urgent=True) == size_bytes
            gateway.send_signal(signal.SIGCONT)
