"""Keeps a lone coordinator from giving two launches one epoch, whatever disks are lost and whatever a clock says.

Its commit of a launch can be lost with its disk, along with every agent that saw it, while the ranks live on. So it
launches only in a block of epochs whose floor another site has recorded, and each restart takes the next block.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.protocol.waits import AwaitsEpochs

# Ranks hold an epoch in 32 bits, so the blocks last for over 200,000 restarts. See journal/lone-coordinator-disk.md.
EPOCHS_PER_BLOCK = 10_000


class EpochBlocks:
    def __init__(self, context: Context) -> None:
        self._context = context
        is_embedded = context.deployment.is_one_machine and context.deployment.copies == 1
        self._is_needed = context.is_mirrored and not is_embedded
        self._has_block = context.term == 1  # a new deployment has the first block
        self._take_at_s = context.now_s + context.timing.epoch_block_delay_s

    def tick(self) -> None:
        """Takes a block before any job needs it, in case the other sites are out of reach by then."""
        if self._is_needed and not self._has_block and self._context.now_s >= self._take_at_s:
            self._take_next_block()

    def obstacle(self, job: Job) -> AwaitsEpochs | None:
        """Why the job cannot be given an epoch now. Takes the next block if that is what it needs."""
        if not self._is_needed:
            return None
        context = self._context
        if not self._has_block or job.epoch >= self._floor + EPOCHS_PER_BLOCK:
            self._take_next_block()
        if context.replicated_revision < context.awaited_revision:
            return AwaitsEpochs()
        return None

    @property
    def _floor(self) -> int:
        meta = self._context.tables.meta
        return max(meta.epoch_floor, meta.skipped_epochs)

    def _take_next_block(self) -> None:
        tables = self._context.tables
        highest_recorded = max((job.epoch for job in tables.index.not_fresh()), default=0)
        tables.meta.epoch_floor = max(self._floor + EPOCHS_PER_BLOCK, highest_recorded)
        self._context.awaited_revision, self._has_block = tables.meta.revision + 1, True
