"""What a fenced job sees of its node's files. The nearest rule at or above a path decides."""

import contextlib
import enum
import os
import re
import stat
import sys
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import towline
from towline.host.home import Home
from towline.host.mpich import library_dirs
from towline.host.private_places import account_homes, keys_of_account, node_paths, towlines_data, towlines_homes
from towline.pilot.directories import MEMORY_PATH, account_name
from towline.protocol.deployment import USER_FIELD
from towline.store.tree import MAX_LINKS, is_within

# These hold the sockets by which a process could have the queue, or a service of the account, run a command for it.
_SERVICES = ("/run", "/var/run", "/var/spool", "/var/lib/munge", "/etc/munge")
_NAME_SERVICES = ("/etc/resolv.conf", "/run/nscd", "/var/run/nscd", "/run/systemd/resolve", "/run/udev")
_KERNELS_SETTINGS = ("/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus", "/proc/fs")  # root may write them
_SEARCH_PATHS = ("PATH", "LD_LIBRARY_PATH", "PYTHONPATH")


class Access(enum.StrEnum):
    """Of two rules for one path, the later in this list holds. namespaces_main.py knows the values."""

    READ = "read"
    WRITE = "write"
    HIDDEN = "hidden"  # a deeper rule may show a part of it
    SEALED = "sealed"  # only the job's own directories are shown below it, and nothing tells what else is there
    FRESH = "fresh"  # an empty file system of the job's own


UNSEEN = (Access.HIDDEN, Access.SEALED)
_SHOWN = (Access.READ, Access.WRITE)


def _steps(path: str, *, follows: bool = True) -> Iterator[tuple[str, str | None]]:
    """Each place that the kernel passes on its way along the path, with its text if it is a link that is followed."""
    place, names, links = "/", [name for name in path.split("/") if name], 0
    while names:
        place, text = os.path.normpath(os.path.join(place, names.pop(0))), None
        if (names or follows) and links < MAX_LINKS:
            with contextlib.suppress(OSError):
                text = os.readlink(place)
        yield place, text
        if text:
            place, links = "/" if text.startswith("/") else os.path.dirname(place), links + 1
            names[:0] = filter(None, text.split("/"))


def _parents(path: str) -> Iterator[str]:
    while path != "/":
        yield (path := os.path.dirname(path))


def _mount_table() -> list[tuple[str, str, str]]:
    """For each mount: its device, the directory of that device which it shows, and where."""
    rows = (line.split()[2:5] for line in Path("/proc/self/mountinfo").read_bytes().splitlines())
    plain = ([os.fsdecode(word.decode("unicode_escape").encode("latin-1")) for word in row] for row in rows)
    return [(device, root, point) for device, root, point in plain]


def _other_names(path: str, mounts: list[tuple[str, str, str]]) -> Iterator[str]:
    """The paths at which other mounts of its file system show the same directory."""
    holders = [mount for mount in reversed(mounts) if Path(path).is_relative_to(mount[2])]
    device, root, point = max(holders, key=lambda mount: len(mount[2]), default=("", "/", "/"))
    on_device = Path(root, Path(path).relative_to(point))
    for other_device, other_root, other_point in mounts:
        if other_device == device and on_device.is_relative_to(other_root):
            with contextlib.suppress(OSError):
                if os.path.samefile(other := Path(other_point, on_device.relative_to(other_root)), path):
                    yield str(other)


class Plan:
    def __init__(self) -> None:
        self.rules = {"/": Access.READ}  # by real path
        self.links: dict[str, str] = {}  # those on the way to what is shown, which a hidden directory may hold
        self._ways: set[str] = set()
        self._mounts = _mount_table()

    def access(self, real: str) -> Access:
        return next(self.rules[each] for each in (real, *_parents(real)) if each in self.rules)

    def hide(self, paths: Iterable[str | Path], access: Access = Access.HIDDEN) -> None:
        for real in set(map(os.path.realpath, paths)) - {"/"}:
            for name in {real, *_other_names(real, self._mounts)} - {"/"}:
                self._set(name, access)

    def show(self, paths: Iterable[str | Path], access: Access = Access.READ, *, is_own: bool = False) -> None:
        """Call it after all that is hidden has been named."""
        for path in filter(os.path.exists, paths):
            real = os.path.realpath(path)
            if is_own or self.access(real) is not Access.SEALED:
                self._set(real, access)
                self.links |= {place: text for place, text in _steps(str(path)) if text}
                self._ways.update(place for place, _ in _steps(str(path)))

    def _set(self, real: str, access: Access) -> None:
        self.rules[real] = max(access, self.rules.get(real, access), key=list(Access).index)

    def obstacle(self, path: str, *, follows: bool = True, lists: bool = False) -> Access | None:
        """The rule that keeps a process from what the node has at this absolute path, if any does."""
        place = "/"
        for place, _ in _steps(path, follows=follows):
            if (access := self.access(place)) is Access.FRESH and place not in self.rules and place not in self._ways:
                return access
            is_there = place in self._ways or (
                place in self.rules and self.access(os.path.dirname(place)) not in UNSEEN
            )
            if access in UNSEEN and not is_there:
                return Access.SEALED if self.access(os.path.realpath(path)) is Access.SEALED else access
        return self.access(place) if lists and self.access(place) in UNSEEN else None

    def changes(self) -> list[tuple[str, str]]:
        """The rules that need a mount, each after those above it."""

        def differs(path: str, access: Access) -> bool:
            above = self.access(os.path.dirname(path))
            if access in UNSEEN:
                return above not in (*UNSEEN, Access.FRESH) and os.path.exists(path)
            return access is not above

        return sorted((path, access.value) for path, access in self.rules.items() if differs(path, access))

    def beyond(self, laid: "Plan") -> "Plan":
        """What this plan hides and that one shows, with the parts of it that both show."""
        more = Plan()
        for path, access in sorted(self.rules.items()):
            if (present := laid.access(path)) not in _SHOWN:
                continue
            if access in UNSEEN and os.path.exists(path):
                more.rules[path] = access
            elif access in _SHOWN and more.access(path) in UNSEEN:
                more.rules[path] = present
        more.links = {place: text for place, text in self.links.items() if more.access(place) in UNSEEN}
        more._ways = {place for place in self._ways if more.access(place) in UNSEEN}
        return more

    def add(self, more: "Plan") -> None:
        """Takes in a result of `beyond`."""
        kept = {path: access for path, access in self.rules.items() if access in UNSEEN or more.access(path) in _SHOWN}
        self.rules = kept | more.rules
        self._ways |= more._ways


def _nodes_data(home: Home) -> Iterator[Path]:
    """Of all sites, since one machine or one file system may serve several."""
    yield MEMORY_PATH / account_name()
    for path in node_paths(home):
        yield from (each.resolve(os.path.expandvars(path)) / account_name() for each in towlines_homes(home))


def _beside_other_pilots(home: Home, node_path: str) -> Iterator[Path]:
    """A variable in `node_path` may have another value in each pilot. This is the directory that holds them all."""
    if varying := re.match(r"[^$]*\$[^/]*", node_path):
        yield home.resolve(os.path.expandvars(varying[0])).parent


def _accounts_devices() -> Iterator[str]:
    """Those that are open to the account alone. For root they include the disks."""
    for directory, below, names in os.walk("/dev"):
        below[:] = (name for name in below if not os.path.ismount(f"{directory}/{name}"))
        for path in (f"{directory}/{name}" for name in names):
            with contextlib.suppress(OSError):
                found = os.lstat(path)
                is_device = stat.S_ISBLK(found.st_mode) or stat.S_ISCHR(found.st_mode)
                if is_device and found.st_uid == os.getuid() and not found.st_mode & stat.S_IWOTH:
                    yield path


def _software() -> Iterator[str | Path]:
    """What Towline runs on, and what the site's set-up lines have prepared. A prefix may be a hidden home itself."""
    for prefix in (sys.prefix, sys.base_prefix):
        yield from (Path(prefix, name) for name in ("", "bin", "lib", "lib64", "pyvenv.cfg"))
    yield sys.executable
    yield from (Path(towline.__file__).parent, *library_dirs())
    for name in _SEARCH_PATHS:
        yield from filter(os.path.isabs, os.environ.get(name, "").split(":"))


def _real(paths: Iterable[str | Path]) -> set[str]:
    return {os.path.realpath(path) for path in paths}


def _lies_in(path: str, places: Iterable[str]) -> bool:
    return any(is_within(path, place) for place in places)


def _linked_folders(holders: Iterable[str]) -> set[str]:
    """Where the users' folders in these directories lead, if they are links."""
    links = []
    for holder in holders:
        with contextlib.suppress(OSError), os.scandir(holder) as entries:
            links += [entry.path for entry in entries if entry.is_symlink()]
    software = _real(_software())  # a stray link must not take it from every job
    return {real for real in _real(links) if not any(is_within(each, real) for each in software)}


def _may_be_shown(folder: Path, holders: set[str], private: set[str]) -> bool:
    """A user's folder may be a link to another disk, but not to a private place, or to another user's folder."""
    if not os.path.islink(folder):
        return True
    real, homes = os.path.realpath(folder), account_homes()
    if real == "/" or any(is_within(each, real) for each in (*private, *homes)):
        return False
    is_anothers = _lies_in(real, holders) and not _lies_in(real, (f"{each}/{folder.name}" for each in holders))
    return not (is_anothers or _lies_in(real, private) or any(real.startswith(f"{home}/.") for home in homes))


def make_users_folders(home: Home, site: str, user: str) -> None:
    """A fence can show only what exists. A job that needs a folder which cannot be made is told that it is hidden."""
    config = home.deployment.sites[site]
    for listed in config.writable + [root for root in config.deliver_roots if root.endswith(USER_FIELD)]:
        with contextlib.suppress(OSError):  # a root that is missing may be a file system that is not mounted
            home.resolve(listed.replace(USER_FIELD, user)).mkdir(0o700, parents=listed in config.writable)


def plan_for(home: Home, site: str, user: str, own: Mapping[Path, Access], kept_writable: list[str] | None) -> Plan:
    """`kept_writable` is given for a job from before the fence: what it names in TOWLINE_WRITABLE.

    Such a job must not fail half way. So it keeps those, and still reads the account's home and temporary directories.
    """
    config, sites, plan = home.deployment.sites[site], home.deployment.sites.values(), Plan()
    roots = [root for each in sites for root in each.deliver_roots]
    holders = _real(home.resolve(path).parent for path in roots + config.writable if path.endswith(USER_FIELD))
    # One file system may serve several sites.
    writable_elsewhere = [path for each in sites if each is not config for path in each.writable]
    others_holders = _real(home.resolve(path).parent for path in writable_elsewhere if path.endswith(USER_FIELD))
    beside_pilots = _real(each for path in node_paths(home) for each in _beside_other_pilots(home, path))
    private = _real([*_SERVICES, *(each.path for each in towlines_homes(home))])

    def users_folders(paths: list[str]) -> list[Path]:
        folders = (home.resolve(path.replace(USER_FIELD, user)) for path in paths if path.endswith(USER_FIELD))
        return [folder for folder in folders if _may_be_shown(folder, holders | others_holders, private)]

    readable = [*map(home.resolve, config.readable), *users_folders(config.deliver_roots + writable_elsewhere)]
    writable = [home.resolve(path) for path in config.writable if not path.endswith(USER_FIELD)]
    writable += users_folders(config.writable)
    kept = []
    for named in map(Path, kept_writable or ()):  # the job may have yet to make it
        kept += [each for each in (named, *named.parents[:-1]) if os.path.exists(each)][:1]

    plan.hide([*towlines_data(home), *_nodes_data(home), *keys_of_account(), *_accounts_devices()], Access.SEALED)
    plan.hide([home.path, *_SERVICES, *holders, *_beside_other_pilots(home, config.node_path)])
    plan.hide(_real(map(home.resolve, config.hidden)) - _real(kept_writable or ()))
    plan.hide([MEMORY_PATH, "/dev/pts", "/dev/mqueue"], Access.FRESH)
    shared_roots = _real(root for root in roots if not root.endswith(USER_FIELD))
    homes, temporary = account_homes(), _real(["/tmp", "/var/tmp", os.environ.get("TMPDIR") or "/tmp"])
    if kept_writable is None:
        plan.hide(temporary | (homes - _real(readable)))
    else:
        shared_roots = {root for root in shared_roots if not _lies_in(root, homes | temporary)}
    # These give way where the site lists the very same directory.
    by_default = shared_roots | others_holders | beside_pilots | _linked_folders(holders | others_holders) | private
    plan.hide(by_default - _real([*readable, *writable, *kept]))

    plan.show([*_NAME_SERVICES, *_KERNELS_SETTINGS, *_software(), *readable])
    plan.show(["/proc", *writable, *kept], Access.WRITE)
    for path, access in own.items():
        plan.show([path], access, is_own=True)
    return plan
