"""The records' id, by which stores and agents tell this deployment's records from any other's.

It is random, since a deployment keeps it when its name and its authority change. The records take one only once they
have held a job, and others remember it only once it cannot be lost. So records that began by mistake, on an empty or a
wrong disk, mark nobody as theirs.

Records with no id may be a backup of records that had one. So an agent that had not been asked when the id was drawn is
no stranger for remembering another: that is evidence of a loss.
"""

import secrets

from towline.coordinator.state.context import Context


class RecordsIdentity:
    def __init__(self, context: Context) -> None:
        self._context, self._meta = context, context.tables.meta

    @property
    def lasting(self) -> str:
        """The id that others may remember, if there is one yet."""
        return self._meta.id if self._meta.is_id_lasting else ""

    def differs(self, remembered: str) -> bool:
        return remembered not in ("", self._meta.id, *self._meta.other_ids)

    def is_sure_of(self, site: str | None) -> bool:
        """Whether another id at the site's agent, or with None at a store, must be another deployment's."""
        return bool(self.lasting) and site not in self._meta.unasked_sites

    def confirm(self, site: str) -> None:
        self._meta.unasked_sites = [each for each in self._meta.unasked_sites if each != site]

    def adopt(self, lost_id: str) -> None:
        """An id that others may remember already has to stay."""
        if self.lasting:
            self._meta.other_ids = [*self._meta.other_ids, lost_id]
        else:
            self._meta.id, self._meta.is_id_lasting = lost_id, True

    def settle(self, unasked_sites: list[str]) -> None:
        """Call it only while nothing suggests that these records are out of date."""
        context, meta = self._context, self._meta
        if meta.is_id_lasting or meta.next_job == 1 or (context.is_mirrored and context.replicated is None):
            return
        if not meta.id:
            meta.id, meta.promised = secrets.token_hex(16), meta.revision + 1
            meta.unasked_sites = unasked_sites
        meta.is_id_lasting = not context.is_mirrored or (context.replicated or 0) >= meta.promised
