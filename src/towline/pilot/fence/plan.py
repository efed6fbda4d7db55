"""What a fenced job sees of its node's files. The nearest rule at or above a path decides."""

import contextlib
import enum
import os
import pwd
import re
import stat
import sys
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import towline
from towline.host.home import Home
from towline.host.mpich import library_dirs
from towline.pilot.directories import MEMORY_PATH, account_name
from towline.protocol.deployment import USER_FIELD
from towline.protocol.software import KEYS_PATH
from towline.store.tree import MAX_LINKS, is_within

# These hold the sockets by which a process could have the queue, or a service of the account, run a command for it.
_SERVICES = ("/run", "/var/run", "/var/spool", "/var/lib/munge", "/etc/munge")
_NAME_SERVICES = ("/etc/resolv.conf", "/run/nscd", "/var/run/nscd", "/run/systemd/resolve", "/run/udev")
_KERNELS_SETTINGS = ("/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus", "/proc/fs")  # root may write them
_TOWLINES_IN_A_HOME = (".towline", ".local/state/towline")
_VARIABLES_THAT_NAME_KEYS = (
    *("SSH_AUTH_SOCK", "KRB5CCNAME", "X509_USER_PROXY", "BEARER_TOKEN_FILE", "XDG_RUNTIME_DIR"),
    *(
        "AWS_SHARED_CREDENTIALS_FILE",
        "AWS_CONFIG_FILE",
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        "GOOGLE_APPLICATION_CREDENTIALS",
    ),
)
_SEARCH_PATHS = ("PATH", "LD_LIBRARY_PATH", "PYTHONPATH")


class Access(enum.StrEnum):
    """Of two rules for one path, the later in this list holds. namespaces_main.py knows the values."""

    READ = "read"
    WRITE = "write"
    HIDDEN = "hidden"  # a deeper rule may show a part of it
    SEALED = "sealed"  # only the job's own directories are shown below it, and nothing tells what else is there
    FRESH = "fresh"  # an empty file system of the job's own


UNSEEN = (Access.HIDDEN, Access.SEALED)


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


def account_homes() -> set[str]:
    homes = {os.path.expanduser("~")}
    with contextlib.suppress(KeyError):
        homes.add(pwd.getpwuid(os.getuid()).pw_dir)
    return {os.path.realpath(home) for home in homes if home.startswith("/") and not is_within(home, "/usr")} - {"/"}


def _towlines_data(home: Home) -> Iterator[Path]:
    """Of all sites, since one machine or one file system may serve several."""
    yield from (home.credentials, home.path / "logs", MEMORY_PATH / account_name())
    yield from (home.resolve(each.path) for each in home.deployment.coordinators)
    for site in home.deployment.sites.values():
        yield from (home.resolve(path) for each in (site.agents, site.stores) for path in (one.path for one in each))
        yield home.resolve(os.path.expandvars(site.node_path)) / account_name()


def _beside_other_pilots(home: Home, node_path: str) -> Iterator[Path]:
    """A variable in `node_path` may have another value in each pilot. This is the directory that holds them all."""
    if varying := re.match(r"[^$]*\$[^/]*", node_path):
        yield home.resolve(os.path.expandvars(varying[0])).parent


def _keys(homes: Iterable[str]) -> Iterator[str | Path]:
    for home in homes:
        yield from (Path(home, name) for name in _TOWLINES_IN_A_HOME)
    for directory in (*homes, *(f"{home}/.config" for home in homes), "/tmp"):
        with contextlib.suppress(OSError):
            yield from filter(KEYS_PATH.search, [f"{directory}/{name}" for name in os.listdir(directory)])
    named = (os.environ.get(name, "").removeprefix("FILE:").removeprefix("DIR:") for name in _VARIABLES_THAT_NAME_KEYS)
    yield from filter(os.path.isabs, named)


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


def plan_for(home: Home, site: str, user: str, own: Mapping[Path, Access], kept_writable: list[str] | None) -> Plan:
    """`kept_writable` is given for a job from before the fence: what it names in TOWLINE_WRITABLE.

    Such a job must not fail half way. So it keeps those, and still reads the account's home and temporary directories.
    """
    config, homes, plan = home.deployment.sites[site], account_homes(), Plan()
    plan.hide([*_towlines_data(home), *_keys(homes), *_accounts_devices()], Access.SEALED)
    plan.hide([home.path, *_SERVICES, *map(home.resolve, config.hidden), *_beside_other_pilots(home, config.node_path)])
    if kept_writable is None:
        plan.hide([*homes, "/tmp", "/var/tmp", os.environ.get("TMPDIR") or "/tmp"])
    plan.hide([MEMORY_PATH, "/dev/pts", "/dev/mqueue"], Access.FRESH)
    writable = [home.resolve(each.replace(USER_FIELD, user)) for each in config.writable]
    for listed, path in zip(config.writable, writable, strict=True):
        if listed.endswith(USER_FIELD):
            plan.hide([path.parent])
        with contextlib.suppress(OSError):  # a job that needs it is told that it may not write there
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
    plan.hide(root.removesuffix(USER_FIELD) for each in home.deployment.sites.values() for root in each.deliver_roots)
    plan.show(root.replace(USER_FIELD, user) for root in config.deliver_roots if root.endswith(USER_FIELD))
    for named in map(Path, kept_writable or ()):  # the job may have yet to make it
        writable += [each for each in (named, *named.parents[:-1]) if os.path.exists(each)][:1]
    plan.show([*_NAME_SERVICES, *_KERNELS_SETTINGS, *_software(), *map(home.resolve, config.readable)])
    plan.show(["/proc", *writable], Access.WRITE)
    for path, access in own.items():
        plan.show([path], access, is_own=True)
    return plan
