"""The folder in a site's home through which its daemons' batch jobs take turns, and say where they listen.

- A job takes a turn by creating the record with the next number. `link` lets only one succeed, on NFS too.
- The newest turn's addresses are the site's. A job that sees a newer turn than its own stops.
- A turn has *ended* once its store servers and coordinator are known to be dead. A job starts its own only when all
  earlier turns have ended. No time-out ends a turn, so it makes no difference how long a job is frozen or cut off.

Every read begins with a listing of the folder, which makes an NFS client drop the names that it has cached.
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from towline.host.disk import replace_file, sync_directory
from towline.host.home import Home
from towline.protocol.strict_sites import Turn

RECORDS = "[0-9]*.json"  # in the order of their names
_KEPT = 4  # ended turns, so that no listing misses all of the newest ones


class Turns:
    def __init__(self, home: Home, site: str) -> None:
        self.home, self.site = home, site
        self.folder = home.path / "run" / f"batch-{site}"
        self.wanted = self.folder / "wanted"  # exists from `towline up` until `towline down`
        self.started_with = self.folder / "deployment.toml"  # as the newest turn read it, or else as it was at `up`
        self.spares_standby = self.folder / "spares-standby"  # exists while `apply` runs `towline down`

    @classmethod
    def all_in(cls, home: Home) -> list["Turns"]:
        return [cls(home, each.name.removeprefix("batch-")) for each in sorted(home.path.glob("run/batch-*"))]

    @property
    def signpost(self) -> str:
        """A link to the folder, relative to the account's home. By it an ssh session finds the site's home."""
        mark = hashlib.sha256(self.home.authority.read_bytes()).hexdigest()[:16]
        return f".local/state/towline/daemons/{self.site}-{mark}"

    def lock_file(self, job: str) -> Path:
        return self.folder / f"{job}.lock"

    def call(self, job: str) -> None:
        """Lets a standby job go on to take a turn."""
        self.lock_file(job).touch()

    def is_called(self, job: str) -> bool:
        return self.lock_file(job).name in os.listdir(self.folder)

    def newest_number(self) -> int:
        return max(self._numbers(), default=0)

    def newest(self) -> Turn | None:
        return self._read(number) if (number := self.newest_number()) else None

    def unended(self) -> list[Turn]:
        found = []
        for number in self._numbers():
            with contextlib.suppress(FileNotFoundError):  # only an ended turn's record is ever removed
                found += [] if self._file(number, "ended").exists() else [self._read(number)]
        return found

    def take(self, turn: Turn) -> Turn:
        """Returns it with its number."""
        draft = self.folder / f".{turn.job}"
        while True:
            turn = msgspec.structs.replace(turn, number=self.newest_number() + 1)
            replace_file(draft, _line(turn))
            try:
                with contextlib.suppress(FileExistsError):  # which NFS may also say of a link that it has made
                    os.link(draft, self._file(turn.number))
                is_own = draft.stat().st_nlink > 1
            finally:
                draft.unlink()
            sync_directory(self.folder)
            if is_own and self.newest_number() == turn.number:
                return turn
            if is_own:  # overtaken, perhaps while frozen for so long that this number had been cleared away
                self.end(turn)

    def rewrite(self, turn: Turn) -> None:
        replace_file(self._file(turn.number), _line(turn))

    def end(self, turn: Turn) -> None:
        self._file(turn.number, "ended").touch()

    def clear_away(self) -> None:
        for number in self._numbers()[:-_KEPT]:
            if self._file(number, "ended").exists():
                with contextlib.suppress(OSError):
                    self.lock_file(self._read(number).job).unlink()
                self._file(number).unlink(missing_ok=True)
        oldest = self._file(min(self._numbers(), default=0), "ended")
        for mark in self.folder.glob("*.ended"):
            if mark < oldest:
                mark.unlink(missing_ok=True)

    def _file(self, number: int, kind: str = "json") -> Path:
        return self.folder / f"{number:09}.{kind}"

    def _numbers(self) -> list[int]:
        names = (name.removesuffix(".json") for name in os.listdir(self.folder))
        return sorted(int(name) for name in names if name.isdecimal())

    def _read(self, number: int) -> Turn:
        try:
            return msgspec.json.decode(self._file(number).read_bytes(), type=Turn)
        except (msgspec.DecodeError, UnicodeError):
            raise OSError(f"{self._file(number)} is damaged: run `towline down`, and remove that folder") from None


def _line(turn: Turn) -> bytes:
    return msgspec.json.encode(turn) + b"\n"
