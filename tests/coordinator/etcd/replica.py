"""A replica that does as it is told: one JSON request a line on stdin, one answer a line on stdout."""

import asyncio
import contextlib
import json
import sys
import time
from pathlib import Path

import uvloop

from towline.coordinator.control.api import Deposed
from towline.coordinator.control.etcd import open_etcd
from towline.coordinator.control.etcd.client import EtcdError
from towline.coordinator.state.records import Meta
from towline.coordinator.state.tables import META_KEY, encode
from towline.host.home import Home
from towline.host.log import log_to_stderr


class Copy(dict):
    reset = dict.clear

    async def absorb(self, changes):
        self.update(changes)


async def main():
    log_to_stderr()
    store, term = await open_etcd(Home(Path(sys.argv[1])), int(sys.argv[2])), None

    async def lead():
        nonlocal term
        while True:
            won = await store.campaign(follower=(copy := Copy()))
            with contextlib.suppress(Deposed):
                assert await won.load() == {key: value for key, value in copy.items() if value is not None}
                term = won
            await won.ended()

    async def answer(verb, changes=None, count=0, size=0):
        if verb == "votes":
            return store._member.status.state == "voting"
        if verb == "awaited":
            return store.awaited
        if verb == "paired":
            return bool((etcd := store._member.etcd) and (await etcd.pair())[0])
        if term is None:
            raise Deposed("never led")
        if verb == "commit":
            await term.commit({key: value and value.encode() for key, value in changes.items()})
        elif verb == "meta":
            await term.commit({META_KEY: encode(Meta(**changes))})
        elif verb == "fill":
            await term.commit({f"bulk/{number}": b"x" * size for number in range(count)})
        elif verb == "work":
            until_s = time.monotonic() + count
            while time.monotonic() < until_s:
                pass
            await term.confirm()
        elif verb == "load":
            return {
                key: value.decode(errors="replace") if len(value) < 100 else len(value)
                for key, value in (await term.load()).items()
            }
        else:
            await term.confirm()
        return term.number

    leading = asyncio.create_task(lead())
    while line := await asyncio.to_thread(sys.stdin.readline):
        assert not leading.done(), leading.exception()
        try:
            print(json.dumps(await answer(**json.loads(line))), flush=True)
        except (Deposed, EtcdError):
            print("null", flush=True)
    leading.cancel()
    await store.close()


uvloop.run(main())
