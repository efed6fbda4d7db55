"""Lets a restore at a site without a copy use the links from all the sites that have one.

Nothing is known beforehand of their rates. So a source that has nothing left to send takes half of what waits for the
others, as long as the restore would still take a while. At the end it repeats the fetches that are late elsewhere.
"""

from collections.abc import Sequence

from towline.host.clock import now_s
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS
from towline.store.server.copies.dealer import Dealer
from towline.store.server.copies.wants import Holder, Want

LOOK_S = 1.0
_WORTH_S = 3.0  # a restore that would end sooner than this, or a fetch that is younger, is left alone


class SecondSource:
    def __init__(self, dealer: Dealer, want: Want, sites: Sequence[str]) -> None:
        self._dealer, self._want, self._sites = dealer, want, list(sites)
        self._began_s, self._began_bytes = now_s(), want.transfer.done_bytes

    def offers(self) -> dict[str, list[Digest]]:
        """The chunks to look for at one idle site, if any. Call it every `LOOK_S`, and then `take`."""
        want, now = self._want, now_s()
        moving = [share for share in self._dealer.shares if share.want is want and share.is_moving]
        busy = {share.source.site for share in moving} | {each.site for each, q in want.queues.items() if q.sizes}
        if want.homeless or not (idle := [site for site in self._sites if site not in busy]):
            return {}
        bytes_s = (want.transfer.done_bytes - self._began_bytes) / max(now - self._began_s, LOOK_S)
        is_long = want.queued_bytes > _WORTH_S * bytes_s and now > self._began_s + _WORTH_S
        late = [share for share in moving if now > share.began_s + _WORTH_S and not share.is_released]
        if want.queued_bytes and (is_long or late):
            digests = [digest for queue in want.queues.values() for digest in list(queue.sizes)[::2]]
        else:
            digests = [digest for share in late for digest in share.sizes if digest in want.missing]
        return {idle[0]: digests[:MAX_DIGESTS]} if digests else {}

    def take(self, site: str, holders: dict[Digest, Holder]) -> None:
        """A site that has none of them is not asked again."""
        if not holders:
            self._sites.remove(site)
        for digest in [digest for digest in holders if digest in self._want.missing]:
            self._dealer.place(self._want, digest, holders[digest])
        for share in [share for share in self._dealer.shares if share.is_moving and not share.is_released]:
            if now_s() > share.began_s + _WORTH_S and not holders.keys().isdisjoint(share.sizes):
                self._dealer.repeat(share)
