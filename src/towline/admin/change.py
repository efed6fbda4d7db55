"""What an edit of `deployment.toml` does to the deployment that runs, as pure functions of the two files."""

from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import PurePath

import msgspec

from towline.host.services import services
from towline.protocol.delivery import roots_for
from towline.protocol.deployment import USER_FIELD, CoordinatorConfig, Deployment
from towline.protocol.providers import LocalConfig

# Settings of a site that only its own daemons and the coordinators read. Any other restarts every site.
_NOT_READ_ELSEWHERE = [
    *("node_limit", "overlap_nodes", "max_nodes_per_pilot", "max_pilots", "max_queued_pilots", "slots_per_node"),
    *("memory_per_node_bytes", "kill_after_term_s", "notice_s", "budget_slot_hours", "price_per_slot_hour"),
    *("price_per_gb_out", "queue_wait_s", "preemptions_per_pilot_hour", "readable", "writable", "hidden"),
]
IF_GONE = "If a site that leaves is gone for good, take it out of accounts.toml too"


def settings_read_at(deployment: Deployment, site: str) -> bytes:
    """The same for any two deployments between which that site's daemons need no restart."""
    settings = msgspec.to_builtins(deployment)
    if site not in coordinating_sites(deployment):
        settings.pop("shares", None)
        for name, other in settings["sites"].items():
            if name != site:
                kept = {key: value for key, value in other.items() if key not in _NOT_READ_ELSEWHERE}
                settings["sites"][name] = kept | {"provider": "provider" in other}
    return msgspec.json.encode(settings)


def coordinating_sites(deployment: Deployment) -> set[str]:
    return {each.site for each in deployment.coordinators}


def is_in_batch(deployment: Deployment, site: str) -> bool:
    return site in deployment.sites and deployment.sites[site].daemons == "batch"


def safe_order(deployment: Deployment, sites: Iterable[str], down: Collection[str]) -> list[str]:
    """The coordinators go last, so that they give no work for a site or store that others do not know yet.

    Sites that are down go first, since the others need them to save their jobs. Next are those that wait for a queue.
    """
    last = coordinating_sites(deployment)
    return sorted(sites, key=lambda name: (name in last, name not in down, not is_in_batch(deployment, name)))


@dataclass(frozen=True)
class Change:
    before: Deployment
    after: Deployment

    @property
    def leaving(self) -> list[str]:
        return [name for name in self.before.sites if name not in self.after.sites]

    @property
    def added(self) -> list[str]:
        return [name for name in self.after.sites if name not in self.before.sites]

    @property
    def narrowed_roots(self) -> dict[str, list[str]]:
        """The `deliver_roots` that are left to each site that stays, and loses one."""

        def is_kept(root: str, left: list[str]) -> bool:
            return any(PurePath(root).is_relative_to(each) for each in left)

        left = {name: roots_for(self.after, name, USER_FIELD) for name in self.before.sites if name in self.after.sites}
        return {
            name: roots
            for name, roots in left.items()
            if not all(is_kept(root, roots) for root in roots_for(self.before, name, USER_FIELD))
        }

    @property
    def parts_sites(self) -> bool:
        """Whether a site with one file may be unable to reach a daemon that runs with the other."""

        def doors(deployment: Deployment) -> set[tuple[object, ...]]:
            staying = {name: site for name, site in deployment.sites.items() if name in self.after.sites}
            return {
                *((each,) for each in services(deployment) if each.kind != "agent" and each.site in staying),
                *((name, each.public) for name, site in staying.items() for each in site.gateways if each.public),
                *((name, site.via) for name, site in staying.items()),
            }

        def is_opened(name: str) -> bool:
            """Sites with the new file dial a gateway's `public`, and no longer use the connections that it offers."""
            pairs = zip(self.before.sites[name].gateways, self.after.sites[name].gateways, strict=False)
            return any(new.public and not old.public for old, new in pairs)

        restarting_last = coordinating_sites(self.before) & self.after.sites.keys()
        is_shared = len(self.before.sites.keys() & self.after.sites.keys()) > 1
        return not doors(self.before) <= doors(self.after) or (is_shared and any(map(is_opened, restarting_last)))

    @property
    def to_vacate(self) -> list[str]:
        """The sites whose pilots will be lost in a way that leaves `towline down` unable to save their jobs."""
        return [name for name, site in self.before.sites.items() if site.provider and self._loses_pilots(name)]

    def _loses_pilots(self, name: str) -> bool:
        old, new = self.before.sites[name], self.after.sites.get(name)
        if new is None or (self.parts_sites and isinstance(old.provider, LocalConfig)):
            return True
        # A pilot looks for its agent only where the file that it started with says.
        known = {each.address for each in old.agents}
        return old.daemons != new.daemons or known.isdisjoint(each.address for each in new.agents)

    def problems(self, losing: Collection[str], retired: Collection[str], *, is_upgrade: bool) -> Iterator[str]:
        """Why it cannot be made in one go.

        The sites of `losing` leave a store's data behind. Those of `retired` leave the file, but are not gone for good.
        """
        old, new = self.before.coordinators, self.after.coordinators
        moved = [each for each in old if _disk_of(each) not in map(_disk_of, new)]
        if (len(old) > 1) != (len(new) > 1):
            yield (
                "no job survives a change between one coordinator and several: undo it. To retire the site of one of "
                "three, first move its coordinator to another site. To give up all jobs, make the change by hand, as "
                "operations.md says"
            )
        elif len(new) > len(old):
            yield (
                f"{len(old)} coordinators cannot become {len(new)} while they run, since they admit only replicas that "
                "they know: undo it. To give a site a coordinator, move one there"
            )
        disks = list(map(_disk_of, old))  # two hosts of a site may use one `path`
        if any(disk in disks and disks[at : at + 1] != [disk] for at, disk in enumerate(map(_disk_of, new))):
            yield (
                "a coordinator is known by its place in `coordinators`, so those that stay must keep theirs: put them "
                "back in their order. One that replaces another takes that one's place"
            )
        if is_upgrade and (names := ", ".join(sorted({*losing, *retired}))):
            yield (
                f"the sites run another release, and an upgrade cannot also take away a site or a store ({names}). "
                f"Undo that edit, run `towline apply`, and then make it again. {IF_GONE}"
            )
        if is_upgrade and (names := ", ".join(self.narrowed_roots)):
            yield (
                f"the sites run another release, and an upgrade cannot also take away one of the `deliver_roots` "
                f"({names}). Undo that edit, run `towline apply`, and then make it again"
            )
        if len(moved) > 1:
            yield f"{len(moved)} coordinators would lose their disks together: replace one, and apply that, at a time"
        for each in moved:
            if names := ", ".join(sorted({*retired, *(set(losing) - {each.site})})):
                yield (
                    f"the coordinator at {each.site} cannot move in the edit that takes away a site or a store "
                    f"({names}): apply the move first, and then the rest. {IF_GONE}"
                )


def _disk_of(coordinator: CoordinatorConfig) -> tuple[str, str]:
    return coordinator.site, coordinator.path
