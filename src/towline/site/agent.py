"""The site agent's daemon, and the choice of which of a site's agents acts.

An agent acts when no other does and none before it in the list is up. Each watches the others, and copies the acting
one's saved state. No promise rests on this choice: the coordinator leases to one connection per site, and an agent
assumes that another held a full lease whenever it joins.
"""

import asyncio
import contextlib
import logging
import math
import secrets

from towline.host.clock import now_s
from towline.host.daemon import run_daemon
from towline.host.home import Home
from towline.host.private_places import note_node_path
from towline.host.sightings import Sightings
from towline.host.tasks import watched
from towline.host.turns import Turns
from towline.net.channel import Channel
from towline.net.link import Link
from towline.net.network import Network
from towline.protocol.base import Endpoint, Refusal
from towline.protocol.identity import Identity
from towline.protocol.pilot import Join, OtherAgents
from towline.protocol.site import REPLACED, AgentView, Watch
from towline.site.acting import ActingAgent
from towline.site.marks import MarkFile
from towline.site.providers import open_provider
from towline.site.saved_state import (
    SavedState,
    decode_saved_state,
    encode_saved_state,
    load_saved_state,
    merge_saved_states,
    write_saved_state,
)

log = logging.getLogger("towline.site.agent")


class Agent:
    def __init__(self, home: Home, site: str, index: int) -> None:
        config = home.deployment.sites.get(site)
        if not config or not config.provider or not 0 <= index < len(config.agents):
            raise Refusal(f"{home.file} lists no provider, or no agent {index}, at a site named {site}")
        self._site, self._index, self._agents, self._settings = site, index, config.agents, config.provider
        self._network = Network(home, Identity("agent", str(index), site))
        self._file = home.resolve(config.agents[index].path) / "agent.json"
        self._marks = MarkFile(self._file.with_name("mark"))
        self._saved_state, self._stamp = load_saved_state(self._file), secrets.token_hex(8)
        self._writing = asyncio.Lock()
        self._overdue_write: asyncio.Task[None] | None = None
        self._acting: ActingAgent | None = None
        self._peers: dict[int, Channel] = {}
        timing = home.deployment.timing
        self._watch_every_s, self._answer_within_s = timing.agent_review_s, timing.standby_answer_s
        self._awake_at_s = now_s()
        # Where all start together, this gives the first in the list the time to come up.
        self._may_act_at_s = now_s() + index * 2 * self._answer_within_s
        self._just_took_over = False
        self._network.credential.revocations.on_change.append(self._pass_on_revocations)

    def _pass_on_revocations(self) -> None:
        """Proxies join again at once, and learn the new list in the handshake."""
        if self._acting:
            self._acting.hang_up_on_proxies()

    async def run(self) -> None:
        with await self._network.listen(self._agents[self._index].address, self._serve):
            pulse = watched(asyncio.create_task(self._keep_pulse()))
            try:
                while True:
                    views = await self._look()
                    self._yield_if_paused()
                    next_in_line = all(index > self._index and not view.acting for index, view in views.items())
                    if self._acting is None and next_in_line and now_s() >= self._may_act_at_s:
                        self._take_over(views)
                    if self._acting:
                        failure = self._acting.failure
                        await asyncio.wait([failure], timeout=self._watch_every_s if self._agents[1:] else None)
                        if failure.done() and not failure.cancelled():
                            self._give_way_or_raise(failure.exception())
                    else:
                        await asyncio.sleep(self._watch_every_s)
            finally:
                pulse.cancel()
                self._stand_by()

    def _give_way_or_raise(self, error: BaseException | None) -> None:
        if isinstance(error, Refusal) and error.code == REPLACED:
            self._may_act_at_s = now_s() + self._network.deployment.timing.lease_s
            self._stand_by()
        elif error:
            raise error

    async def _keep_pulse(self) -> None:
        while self._agents[1:]:
            self._yield_if_paused()
            await asyncio.sleep(self._watch_every_s)

    def _yield_if_paused(self) -> None:
        """Another agent may have acted meanwhile, and died since. So this one must find the site's state anew."""
        paused_s, self._awake_at_s = now_s() - self._awake_at_s - self._watch_every_s, now_s()
        if self._agents[1:] and paused_s > self._answer_within_s:
            log.warning("this agent was paused for %.1f s; standing by", paused_s)
            # A check for other agents that spans the pause would wrongly find none.
            self._may_act_at_s = now_s() + self._answer_within_s
            self._stand_by()

    def _take_over(self, views: dict[int, AgentView]) -> None:
        self._saved_state.takeovers = 1 + max(
            [self._saved_state.takeovers, *(view.takeovers for view in views.values())]
        )
        self._just_took_over = True
        log.info("acting for the site")
        provider = open_provider(self._network.home, self._site)
        ages_s = Sightings(self._network.home, self._site).newest_ages_s()
        seen_at_s = {pilot: now_s() - age_s for pilot, age_s in ages_s.items()}
        self._awake_at_s = now_s()  # a provider's imports are no pause
        self._acting = ActingAgent(
            self._network, provider, self._settings, self._saved_state, self._save, self._still_acts, seen_at_s
        )

    def _stand_by(self) -> None:
        if self._acting:
            self._acting.close()
            self._acting = None

    async def _still_acts(self) -> bool:
        """Checks that no other agent has taken over, so that this one does not send the coordinator stale state."""
        if not self._just_took_over:
            await self._look()
        self._just_took_over = False
        if bool(self._network.home.listen_instead) and await asyncio.to_thread(self._has_lost_turn):
            log.warning("another batch job has taken over; standing by")
            self._may_act_at_s = math.inf
            self._stand_by()
        self._yield_if_paused()
        return self._acting is not None

    def _has_lost_turn(self) -> bool:
        """For an agent in a batch job, whose keeper would have stopped it by now unless that is frozen."""
        home = self._network.home
        with contextlib.suppress(OSError):
            if turn := Turns(home, self._site).newest():
                return not home.listen_instead.items() <= turn.addresses.items()
        return False

    async def _look(self) -> dict[int, AgentView]:
        """Returns the other agents that answer. This agent first yields to any that acts by a better right."""
        others = [index for index in range(len(self._agents)) if index != self._index]
        answers = await asyncio.gather(*map(self._ask, others))
        views = {index: view for index, view in zip(others, answers, strict=True) if view}
        for index, view in views.items():
            if view.acting and self._acting and (view.takeovers, -index) > (self._saved_state.takeovers, -self._index):
                log.warning("agent %d has taken over; standing by", index)
                self._stand_by()
            if view.acting and not self._acting and view.memory:
                with contextlib.suppress(OSError):  # the copy in memory serves nearly as well
                    theirs = decode_saved_state(view.memory, f"the saved state of agent {index}")
                    await self._save(merge_saved_states(self._saved_state, theirs), view.stamp)
        return views

    async def _ask(self, index: int) -> AgentView | None:
        try:
            async with asyncio.timeout(self._answer_within_s):
                channel = self._peers.get(index)
                if not channel or not channel.is_open:
                    link = await self._network.dial(Endpoint(self._site, self._agents[index].address), role="agent")
                    channel = self._peers[index] = Channel(link)
                return await channel.call(Watch(seen=self._stamp), AgentView)
        except (OSError, Refusal):
            return None

    async def _save(self, saved: SavedState, stamp: str = "") -> None:
        self._saved_state, self._stamp = saved, stamp or secrets.token_hex(8)
        async with self._writing:
            limit_s = self._network.deployment.timing.lease_s
            if not self._overdue_write or self._overdue_write.done():
                write = asyncio.create_task(asyncio.to_thread(write_saved_state, self._file, saved))
                await asyncio.wait([write], timeout=limit_s)
                if write.done():
                    return write.result()
                self._overdue_write = write  # no other may begin, since this one could still replace its file
            raise OSError(f"the disk of {self._file} has not answered for {limit_s:g} s")

    async def _serve(self, link: Link) -> None:
        if link.peer.role == "coordinator":
            await self._marks.serve(link)
        elif link.peer.site != self._site or link.peer.role not in ("proxy", "agent"):
            link.close()
        elif link.peer.role == "agent":
            await Channel(link, Watch, self._show).wait_closed()
        elif self._acting:
            await self._acting.serve_proxy(link)
        else:
            await Channel(link, Join, self._refuse).wait_closed()

    def _refuse(self, channel: Channel, _: Join) -> None:
        """The agent that acts may be newer than the proxy's list."""
        channel.send(OtherAgents(addresses=[each.address for each in self._agents]))
        raise Refusal("this agent stands by", "standby")

    def _show(self, _: Channel, watch: Watch) -> AgentView:
        saved = encode_saved_state(self._saved_state) if self._acting and watch.seen != self._stamp else None
        return AgentView(
            acting=self._acting is not None, takeovers=self._saved_state.takeovers, stamp=self._stamp, memory=saved
        )


async def serve(home: Home, site: str, index: int) -> None:
    note_node_path(home, site)  # the nodes may be unable to write there
    await Agent(home, site, index).run()


if __name__ == "__main__":
    run_daemon(serve)
