"""Tells a provider that has failed from a peer that is slow, stopped or dead.

A provider's errors prove nothing, since a peer's end causes them too, and a network can lose packets without any. So
the provider is blamed only if a rank's packets stay unconfirmed while both ranks poll and their proxies can talk.
"""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from towline.pilot.fabric.network.neighbours import Neighbours, Pair
from towline.pilot.fabric.network.rank_file import PortState, RankFile

LOOKS_IN_VAIN = 10
LOOKS_INSIDE_A_CALL = 60  # opening a port reads libraries from a shared file system
_LOOKS_FOR_A_CHECK = 20


class ProviderFailed(Exception):
    pass


class _Wait(NamedTuple):
    confirmed: int
    peers_calls: int
    looks_in_vain: int


def _is_stopped(pid: int | None) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1] in b"Tt"
    return True


class Watch:
    def __init__(self, files: Mapping[int, RankFile], neighbours: Neighbours) -> None:
        self._files, self._neighbours = files, neighbours
        self._calls = dict.fromkeys(files, 0)
        self._looks_inside = dict.fromkeys(files, 0)
        self._refused: dict[Pair, int] = {}
        self._waits: dict[Pair, _Wait] = {}
        self._unproven: dict[Pair, int] = {}

    async def look(self) -> None:
        """Raises ProviderFailed."""
        waiting: list[Pair] = []
        for rank, file in self._files.items():
            has_polled, self._calls[rank] = file.shared.calls != self._calls[rank], file.shared.calls
            await self._look_at_port(rank, file, has_polled)
            if has_polled and (peers := self._awaited_by(rank, file)):
                waiting += [(rank, peer) for peer in peers]
                file.give_orders()
        earlier, self._waits = self._waits, {}
        for rank, peer in waiting:
            wait = _Wait(self._files[rank].links[peer].confirmed, 0, 0)
            before = earlier.get((rank, peer))
            self._waits[rank, peer] = before if before and before.confirmed == wait.confirmed else wait
        await self._judge([pair for pair, wait in self._waits.items() if wait is earlier.get(pair)])

    async def _look_at_port(self, rank: int, file: RankFile, has_polled: bool) -> None:
        state = file.shared.state
        if state == PortState.FAILED and any(link.is_proven and not link.has_gone for link in file.links.values()):
            if file.holder() is not None:
                raise ProviderFailed(f"rank {rank} has lost its port: {file.problem}")
            return
        is_inside = not has_polled and (file.shared.calls % 2 or state == PortState.OPENING)
        self._looks_inside[rank] = self._looks_inside[rank] + 1 if is_inside and not _is_stopped(file.holder()) else 0
        if self._looks_inside[rank] >= LOOKS_INSIDE_A_CALL:
            signs = await self._neighbours.ask_after(list(file.links))
            if len(signs) == len(file.links):
                raise ProviderFailed(f"a call of rank {rank} into it does not return")

    def _awaited_by(self, rank: int, file: RankFile) -> list[int]:
        """A packet that is refused counts only if no other is on its way, since that one may hold the slots."""
        refused = []
        for peer, link in file.links.items():
            if link.refused != self._refused.get((rank, peer), 0):
                self._refused[rank, peer] = link.refused
                refused.append(peer)
        return [peer for peer, link in file.links.items() if link.is_unconfirmed] or refused

    async def _judge(self, stuck: list[Pair]) -> None:
        signs = await self._neighbours.ask_after({peer for _, peer in stuck})
        for rank, peer in stuck:
            if not (sign := signs.get(peer)) or sign.has_gone:
                continue
            wait = self._waits[rank, peer]
            in_vain = wait.looks_in_vain + 1 if sign.calls != wait.peers_calls else 0
            self._waits[rank, peer] = _Wait(wait.confirmed, sign.calls, in_vain)
            if sign.has_failed or in_vain >= LOOKS_IN_VAIN:
                problem = sign.problem if sign.has_failed else self._files[rank].problem or sign.problem
                raise ProviderFailed(f"rank {peer} gets nothing from rank {rank}" + (problem and f" ({problem})"))

    def why_some_stay_on_tcp(self) -> str:
        """Call it after each look. Empty if none do, as far as is known."""
        links = ((rank, peer, link) for rank, file in self._files.items() for peer, link in file.links.items())
        unproven = [(rank, peer) for rank, peer, link in links if link.greets and not (link.is_proven or link.has_gone)]
        self._unproven = {pair: self._unproven.get(pair, 0) + 1 for pair in unproven}
        for file in self._files.values():
            if file.shared.state == PortState.FAILED and not file.links:
                return f"a rank could not open it ({file.problem})"
        for (rank, _), looks in self._unproven.items():
            if looks >= _LOOKS_FOR_A_CHECK:
                problem = self._files[rank].problem
                return "a pair of ranks has failed its check" + (problem and f" ({problem})")
        return ""
