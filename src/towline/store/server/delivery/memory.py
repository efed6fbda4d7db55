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
    real: bytes = b""  # where the destination lay

    def follow(self, real: bytes, *, is_ledger_as_left: bool) -> None:
        """The pages' offers hold only for the ledger and the place that they were made from."""
        if real != self.real or not is_ledger_as_left:
            self.pages.forget()
        self.real = real

    @property
    def size_bytes(self) -> int:
        hashes = sum(map(len, self.summaries.values())) + sum(20 + len(paths) for _, paths in self.ledger.batches)
        return self.pages.size_bytes + 8 * hashes
