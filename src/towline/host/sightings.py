"""When each pilot of a site with a budget or a price last ran, as the times of empty files in the site's home.

A pilot may end while its agent is down, and the queue soon forgets it. The next agent reads
here how long it is to be billed for. If the files cannot be written, the coordinator has to guess.
"""

import contextlib
import os
import time

from towline.host.home import Home
from towline.protocol.base import PilotId

_KEEP_S = 86400
_MAX_REPORTED = 4096


class Sightings:
    """Every call blocks, and none raises OSError."""

    def __init__(self, home: Home, site: str) -> None:
        self._directory = home.path / "logs" / f"seen-{site}"
        config = home.deployment.sites[site]
        self.are_kept = config.budget_slot_hours is not None or config.price_per_slot_hour > 0

    def note(self, pilot: PilotId, runs_for_s: float = 0.0) -> None:
        with contextlib.suppress(OSError):
            self._directory.parent.mkdir(mode=0o700, exist_ok=True)
            self._directory.mkdir(mode=0o700, exist_ok=True)
            (self._directory / pilot).touch(mode=0o600)
            os.utime(self._directory / pilot, (until_at := time.time() + runs_for_s, until_at))

    def note_end(self, pilot: PilotId) -> None:
        """Takes back the time for which it was expected to run on."""
        with contextlib.suppress(OSError):
            if (self._directory / pilot).stat().st_mtime > time.time():
                self.note(pilot)

    def keep_noting(self, pilot: PilotId, every_s: float) -> None:
        self.forget_old()
        while True:
            self.note(pilot)
            time.sleep(every_s)

    def newest_ages_s(self) -> dict[PilotId, float]:
        return dict(sorted(self._ages_s().items(), key=lambda each: each[1])[:_MAX_REPORTED])

    def forget_old(self) -> None:
        for pilot in [pilot for pilot, age_s in self._ages_s().items() if age_s > _KEEP_S]:
            with contextlib.suppress(OSError):
                (self._directory / pilot).unlink()

    def _ages_s(self) -> dict[PilotId, float]:
        ages_s = {}
        with contextlib.suppress(OSError):
            for file in self._directory.iterdir() if self.are_kept else ():
                with contextlib.suppress(OSError):
                    if file.name.isascii():  # any other is no pilot's, and might not fit in a message
                        ages_s[file.name] = max(0.0, time.time() - file.stat().st_mtime)
        return ages_s
