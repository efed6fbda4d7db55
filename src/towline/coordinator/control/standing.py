"""Which of two copies of the records may replace the other, when their terms cannot tell.

Records that have halted, as on a backup or a wrong `path`, go on gaining terms while the operator looks for the newest
disk. They are known to lack something that users were told. So they give way to any copy that has got further.
"""

from towline.coordinator.control.api import Changes
from towline.coordinator.state.tables import read_meta
from towline.protocol.base import Record, Refusal


class Standing(Record):
    progress: tuple[int, int] = (0, 0)  # the next job's number, and the revision of the newest promise
    id: str = ""
    is_halted: bool = False  # until an admin accepts a loss
    related_ids: list[str] = []  # those that the lost records may have

    @classmethod
    def of(cls, records: Changes) -> "Standing":
        try:
            meta = read_meta(records)
        except Refusal:  # whoever leads with them says why
            return cls()
        return cls(
            progress=(meta.next_job, meta.promised),
            id=meta.id,
            is_halted=meta.behind is not None and not meta.is_harmless,
            related_ids=[each for each in (meta.id, meta.lost_id, *meta.other_ids) if each],
        )

    def gives_way_to(self, other: "Standing | None") -> bool:
        if not self.is_halted or other is None or other.progress <= self.progress:
            return False
        return not other.id or not self.related_ids or other.id in self.related_ids
