"""The dealing server's side of a copy: it learns what is wanted, finds the holders, and has the dealt fetches made.

A site's dealing server is its first live one. It keeps nothing that lasts: if it goes, each root's server repeats its
pulls at the next. Two that deal at once, as while the first returns, cost only chunks that are fetched twice.

An offer starts a copy while its cut is still being written. It is only a head start: the pull that makes the cut count
takes over from it, so calling that pull off stops the copy. What has arrived, or is on its way, stays.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Sequence

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, batches, first_of
from towline.protocol.base import Digest
from towline.protocol.store import (
    BULK_BYTES,
    FINAL_CUT,
    MAX_DIGESTS,
    Awaited,
    Fetch,
    Fetched,
    Hold,
    Offer,
    Pull,
    SealPack,
)
from towline.protocol.transfers import Urgency
from towline.store import spent
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import DOUBT_S, Quiet, Server
from towline.store.server.copies.dealer import Dealer
from towline.store.server.copies.loads import Route
from towline.store.server.copies.second_source import LOOK_S, SecondSource
from towline.store.server.copies.wants import Carrier, Holder, Share, Want
from towline.store.server.directory import Additions
from towline.store.server.line import Line

_MOST_OFFERED = 1 << 20  # an offer is dropped while so many chunks are wanted
_REVIEW_S = 0.25
_SURVEY_GAP_S = 0.015  # for each other server of the site, so that a larger site makes no more calls a second
_AWAITED_PACK_S, _PACK_S = 0.1, 2.0  # how long a pack stays open, if ranks may be filled from it, and otherwise

log = logging.getLogger(__name__)


class Puller:
    def __init__(
        self,
        fleet: Fleet,
        line: Line,
        additions: Additions,
        route_from: Callable[[str], Route],
        on_progress: Callable[[str], None],
    ) -> None:
        """`on_progress` is given a root when more of it has been stored."""
        self._fleet, self._site, self._line = fleet, fleet.network.identity.site, line
        self._additions, self._on_progress = additions, on_progress
        self._dealer = Dealer(fleet, self._site, route_from)
        self._offered: dict[Hold, Want] = {}
        self._roots: dict[Want, str] = {}  # of the pulls
        self._unsurveyed: list[tuple[Server, Offer]] = []  # bounded, since each of their senders waits
        self._surveying: asyncio.Task[None] | None = None
        self._surveyed_s = -math.inf
        self._surveys = asyncio.Lock()
        self._sealing: dict[tuple[Server, str], asyncio.Task[bool | StoreError]] = {}
        self._dealing: asyncio.Task[None] | None = None
        self._has_news = asyncio.Event()
        self._dealt = Wakeup()
        self._received_s = -math.inf  # when a fetch last brought something

    # Offers

    async def take_offer(self, source: Server, offer: Offer) -> None:
        """Returns once the fetches are queued. Offers that come together share one question to each server here."""
        for other in [other for other in self._offered if other.name == offer.hold.name and offer.hold.epoch]:
            if (other.epoch, other.cut) < (offer.hold.epoch, offer.hold.cut):
                self._dealer.close(self._offered.pop(other))
        if len(self._dealer) < _MOST_OFFERED:
            self._unsurveyed.append((source, offer))
            self._surveying = self._surveying or self._fleet.background.start(self._survey_offers())
            await asyncio.shield(self._surveying)

    async def _survey_offers(self) -> None:
        async with self._surveys:
            servers = self._fleet.servers(self._site)
            await asyncio.sleep(self._surveyed_s + _SURVEY_GAP_S * (len(servers) - 1) - now_s())
            offers, self._unsurveyed, self._surveying = self._unsurveyed, [], None
            self._surveyed_s = began_s = now_s()
            offered = dict.fromkeys(digest for _, offer in offers for digest in offer.sizes)
            unknown = [digest for digest in offered if not self._dealer.wanting(digest)]
            for batch in batches(unknown, MAX_DIGESTS):
                found = await self._fleet.glance(batch, self._site)
                self._additions.note({digest: (server.index, size) for digest, (server, size) in found.items()})
            for source, offer in offers:
                sizes = {d: size for d, size in offer.sizes.items() if not self._additions.place_since(d, began_s)}
                if sizes and not source.is_silent():
                    self._add_offered(source, offer, sizes)
        self._deal_soon()

    def _add_offered(self, source: Server, offer: Offer, sizes: dict[Digest, int]) -> None:
        transfer = self._line.copy(offer.hold.label, source.site, offer.urgency, offer.priority)
        want = self._offered.setdefault(offer.hold, Want(transfer, offered=offer.hold))
        for digest, size in sizes.items():
            self._dealer.add(want, digest, Holder(source, size))

    def await_at(self, server: Server, request: Awaited) -> None:
        self._dealer.await_at(Carrier(server, request.carrier), request.digests)

    # Pulls

    async def pull(self, request: Pull) -> dict[Digest, int]:
        name, missed_at_s = request.hold.label if request.hold else request.root, now_s() - request.missed_ago_s
        source = next(iter(self._other_sites(request.sources)), "")
        want = Want(self._line.copy(name, source, request.urgency, request.priority), None, request.are_manifests)
        head_starts: dict[Want, None] = {}
        for digest in request.digests:
            if place := self._additions.place_since(digest, missed_at_s):
                want.stored_at[digest] = place[0]
            else:
                head_starts.update((other, None) for other in self._dealer.wanting(digest) if other.offered)
                self._dealer.add(want, digest)
        self._roots[want] = request.root
        try:
            seeing = self._see_through(want, request.sources)
            await (
                first_of(seeing, lambda: self._help_restore(want, request.sources)) if request.is_restore else seeing
            )
        except asyncio.CancelledError:
            for other in head_starts:
                self._dealer.close(other)
            raise
        finally:
            del self._roots[want]
            self._dealer.close(want)
            self._deal_soon()
        if want.failure:
            raise StoreError(str(want.failure), want.failure.code)
        return want.stored_at

    async def _see_through(self, want: Want, sources: Sequence[str]) -> None:
        lease_s, has_logged = self._fleet.network.deployment.timing.lease_s, False

        async def find_holders() -> None:
            while True:
                self._note_size(want)
                await want.changed.until(lambda: want.homeless)
                await self._find_holders(want, sources)

        async def watch() -> None:
            nonlocal has_logged
            missing = len(want.missing)
            while not await want.changed.until(lambda: want.is_over, lease_s):
                if missing == (missing := len(want.missing)) and not has_logged:
                    has_logged, stage = True, self._dealer.describe(want)
                    log.info(
                        "nothing of the copy of %s has come for %.0f s: it waits for %s",
                        want.transfer.name,
                        lease_s,
                        stage,
                    )

        await first_of(watch(), find_holders)

    async def _help_restore(self, want: Want, sources: Sequence[str]) -> None:
        """Raises once the site's whole line stands still. The node then searches for each chunk."""
        fleet, began_s = self._fleet, now_s()
        second = SecondSource(self._dealer, want, [site for site in self._other_sites(sources) if site in sources])
        while now_s() < max(began_s, self._received_s) + fleet.network.deployment.timing.lease_s:
            await asyncio.sleep(LOOK_S)
            for site, digests in second.offers().items():
                able = [each for each in fleet.servers(site) if not (each.is_suspect() or each.is_hung())]
                found, _ = await fleet.locate(digests, [each for each in able if each not in want.failed_sources])
                second.take(site, {digest: Holder(*holder) for digest, holder in found.items()})
                self._deal_soon()
        raise StoreError("the copy has come to a standstill")

    def _note_size(self, want: Want) -> None:
        if not (want.are_manifests or want.homeless):
            pulls = (each for each in self._roots if each.transfer is want.transfer and not each.are_manifests)
            want.transfer.expect(sum(each.left_bytes for each in pulls))
        self._deal_soon()

    def _other_sites(self, likely: Sequence[str]) -> list[str]:
        return [site for site in self._fleet.search_order(likely) if site != self._site]

    async def _find_holders(self, want: Want, sources: Sequence[str]) -> None:
        """Servers that are suspect or hung are asked last, and one that has already timed out is not waited for."""
        fleet, searched = self._fleet, self._fleet.server_list.addresses
        sites = [fleet.servers(site) for site in (*self._other_sites(sources), self._site)]
        digests, errors, answered = list(want.homeless), list[StoreError](), set[Server]()

        async def ask(servers: list[Server], *, patient: bool) -> None:
            servers = [server for server in servers if server not in want.failed_sources]
            found, failures = await fleet.locate(digests, servers, patient=patient)
            errors.extend(failures)
            answered.update(server for server in servers if not (server.is_suspect() or server.is_hung()))
            for digest in [digest for digest in digests if digest in found and digest in want.homeless]:
                server, size = found[digest]
                if server.is_hung() and (server.site == self._site or not patient):
                    errors.append(StoreError(f"{server} is hung"))
                elif server.site == self._site:
                    self._dealer.note_here(server, [digest])
                else:
                    self._dealer.place(want, digest, Holder(server, size))
            digests[:] = filter(want.homeless.__contains__, digests)
            self._note_size(want)

        for servers in sites:
            await ask([each for each in servers if not (each.is_suspect() or each.is_hung())], patient=False)
        others = [server for servers in sites for server in servers if server not in answered]
        errors += [
            StoreError(f"{server} is out of reach: it does not answer") for server in others if server.is_silent()
        ]
        await ask([server for server in others if not server.is_silent()], patient=True)
        errors += want.failed_sources.values()  # these were not asked, and some may have failed only meanwhile
        if digests and any(digests[0] in share.sizes for share in self._dealer.shares):
            errors.append(StoreError("it may be on its way here"))
        if digests and searched == fleet.server_list.addresses:  # else the next round asks the new servers too
            raise fleet.not_found(digests[0], errors, searched, searched)

    # Fetches

    def _deal_soon(self) -> None:
        self._has_news.set()
        if not self._dealing or self._dealing.done():
            self._dealing = self._fleet.background.start(self._keep_dealing())

    async def _keep_dealing(self) -> None:
        dealer, review_at_s = self._dealer, now_s() + _REVIEW_S
        while dealer.wants:
            self._has_news.clear()
            if is_review := now_s() >= review_at_s:
                review_at_s = now_s() + _REVIEW_S
                dealer.review()
            with spent.Timed("deal"):
                for share in dealer.deal():
                    self._fleet.background.start(self._watch_over(share))
            for what, amount in dealer.standing().items() if is_review else ():
                spent.note(f"dealer: {what}", amount)
            for hold in [hold for hold, want in self._offered.items() if want.is_over]:
                dealer.close(self._offered.pop(hold))
            self._dealt.notify()
            timer = asyncio.get_running_loop().call_later(_REVIEW_S, self._has_news.set)
            await self._has_news.wait()
            timer.cancel()
        self._offered.clear()
        self._dealt.notify()

    async def _watch_over(self, share: Share) -> None:
        """Has both ends probed while it lasts, so that the dealer soon hears if one has fallen silent."""
        fetching = self._fleet.background.start(self._carry_out(share))

        async def probe(server: Server) -> None:
            while not fetching.done():
                with contextlib.suppress(Quiet):
                    await server.promptly(asyncio.wait([fetching]), None)
                await asyncio.wait([fetching], timeout=DOUBT_S)

        if not (await asyncio.wait([fetching], timeout=_REVIEW_S))[0]:
            await asyncio.gather(probe(share.source), probe(share.target))

    async def _carry_out(self, share: Share) -> None:
        refusal = None
        try:
            request = self._request_for(share)
            with spent.Timed("dealt fetch"):
                fetched: Fetched = await share.target.call(request, Fetched)
            spent.note("dealt MB", share.size_bytes / 1e6)
            failure = StoreError(fetched.failure) if fetched.failure else None
            self._dealer.note_received(share, fetched.arrived, fetched.lacking, failure)
            self._received_s = now_s() if share.sizes else self._received_s
            self._deal_soon()
            if share.sizes and (not fetched.pack or await self._seal(share, fetched.pack, request.open_s)):
                self._additions.note({digest: (share.target.index, size) for digest, size in share.sizes.items()})
                served = self._dealer.note_here(share.target, share.sizes)
                for root in dict.fromkeys(self._roots[want] for want in served if want in self._roots):
                    self._on_progress(root)
        except StoreError as error:
            refusal = error
        self._dealer.end(share, refusal)
        self._deal_soon()

    def _request_for(self, share: Share) -> Fetch:
        hold, whole_bytes = share.want.offered, share.want.queues[share.source].whole_bytes
        return Fetch(
            site=share.source.site,
            server=share.source.index,
            sizes=share.sizes,
            copy=share.want.transfer.name,
            hold=hold,
            urgency=share.urgency if whole_bytes >= BULK_BYTES else None,
            whole_bytes=whole_bytes,
            open_s=_AWAITED_PACK_S if share.urgency <= Urgency.MOVE and not share.carrier else _PACK_S,
            carrier=share.carrier,
            reads_back=not hold
            or (hold.epoch > 0 and hold.cut < FINAL_CUT),  # others must be read once they are asked for
        )

    async def _seal(self, share: Share, pack: str, open_s: float) -> bool:
        """The fetches of one pack share the call, which is made once no more are likely to join it."""
        want, source, target = share.want, share.source, share.target

        def is_drained() -> bool:
            alike = (
                each for each in self._dealer.shares if (each.want, each.source, each.target) == (want, source, target)
            )
            return not (want.queues[source].sizes or any(each.is_moving for each in alike))

        async def seal() -> bool | StoreError:
            try:
                await self._dealt.until(is_drained, max(0.0, share.began_s + open_s - now_s()))
                share.sealed_s = now_s()
                return bool(await target.call(SealPack(pack=pack), bool))
            except StoreError as error:
                return error
            finally:
                del self._sealing[target, pack]

        if (target, pack) not in self._sealing:
            self._sealing[target, pack] = self._fleet.background.start(seal())
        if isinstance(outcome := await asyncio.shield(self._sealing[target, pack]), StoreError):
            raise StoreError(str(outcome), outcome.code)
        return outcome
