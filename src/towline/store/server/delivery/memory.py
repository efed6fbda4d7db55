"""What a server keeps from one round to the next, so that a round costs what has changed. It can do without."""

from dataclasses import dataclass, field

from towline.store.server.delivery.changed_pages import ChangedPages
from towline.store.server.delivery.ledger import LedgerIndex
from towline.store.server.delivery.named_pieces import Summaries


@dataclass
class Memory:
    """Of one destination of one job. A round that breaks off leaves it unusable."""

    ledger: LedgerIndex = field(default_factory=LedgerIndex)
    pages: ChangedPages = field(default_factory=ChangedPages)
    summaries: Summaries = field(default_factory=dict)

    @property
    def size_bytes(self) -> int:
        hashes = sum(map(len, self.summaries.values())) + sum(20 + len(paths) for _, paths in self.ledger.batches)
        return self.pages.size_bytes + 8 * hashes
