"""Who is at the other end of a connection."""

from typing import Literal

import msgspec

Role = Literal["user", "admin", "coordinator", "agent", "gateway", "store", "proxy"]


class Identity(msgspec.Struct, frozen=True):
    """`name` is the user's, or the daemon's index in its list. All of a site's proxies share the name `node`."""

    role: Role
    name: str
    site: str = ""  # empty for people

    @property
    def is_person(self) -> bool:
        return self.role in ("user", "admin")

    def may_see(self, owner: str) -> bool:
        return self.role == "admin" or (self.role == "user" and self.name == owner)

    def __str__(self) -> str:
        return "-".join(filter(None, (self.role, self.site, self.name)))
