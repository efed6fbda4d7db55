"""The places on this host that no user may read or change: Towline's own data, and the account's keys."""

import contextlib
import hashlib
import os
import pwd
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote_to_bytes

from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.software import KEYS_PATH

_DATA_NOTES, _NODE_PATH_NOTES = "data-folders", "node-paths"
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


def account_homes() -> set[str]:
    homes = {os.path.expanduser("~")}
    with contextlib.suppress(KeyError):
        homes.add(pwd.getpwuid(os.getuid()).pw_dir)
    usable = (home for home in homes if home.startswith("/") and not Path(home).is_relative_to("/usr"))
    return set(map(os.path.realpath, usable)) - {"/"}


def towlines_homes(home: Home) -> list[Home]:
    """This one, and those of the deployment's other hosts that lie on a file system which this host has too."""
    others = (Home(Path(os.fsdecode(unquote_to_bytes(path)))) for path in home.other_homes - {home.reported_path})
    return [home, *(other for other in others if os.path.exists(other.file))]


def _note(home: Home, kind: str, text: bytes) -> None:
    note = home.path / kind / hashlib.sha256(text).hexdigest()[:16]
    with contextlib.suppress(OSError):  # a daemon must start on a full disk too, and its next start makes up for it
        if not note.exists():
            note.parent.mkdir(mode=0o700, exist_ok=True)
            replace_file(note, text)


def _noted(home: Home, kind: str) -> Iterator[str]:
    for note in home.path.glob(f"{kind}/[!.]*"):
        with contextlib.suppress(OSError):
            yield os.fsdecode(note.read_bytes())


def note_data_folder(home: Home, sign: Path) -> None:
    """The folder that holds `sign` stays private while that is there, also once no daemon has it for its `path`."""
    _note(home, _DATA_NOTES, bytes(sign))


def note_node_path(home: Home, site: str) -> None:
    """A pilot keeps its folder after the site has been given another."""
    _note(home, _NODE_PATH_NOTES, os.fsencode(home.deployment.sites[site].node_path))


def node_paths(home: Home) -> set[str]:
    """Each `node_path` that a site has or has had, as it was written."""
    former = (path for each in towlines_homes(home) for path in _noted(each, _NODE_PATH_NOTES))
    return {*former, *(site.node_path for site in home.deployment.sites.values())}


def towlines_data(home: Home) -> Iterator[Path]:
    """Of all sites, since one machine or one file system may serve several."""
    paths = [each.path for each in home.deployment.coordinators]
    paths += [
        one.path for site in home.deployment.sites.values() for some in (site.agents, site.stores) for one in some
    ]
    for each in towlines_homes(home):
        yield from (each.credentials, each.path / "logs", *map(each.resolve, paths))
        yield from (Path(sign).parent for sign in _noted(each, _DATA_NOTES) if os.path.exists(sign))


def keys_of_account() -> Iterator[str | Path]:
    homes = account_homes()
    for home in homes:
        yield from (Path(home, name) for name in _TOWLINES_IN_A_HOME)
    for directory in (*homes, *(f"{home}/.config" for home in homes), "/tmp"):
        with contextlib.suppress(OSError):
            yield from filter(KEYS_PATH.search, [f"{directory}/{name}" for name in os.listdir(directory)])
    named = (os.environ.get(name, "").removeprefix("FILE:").removeprefix("DIR:") for name in _VARIABLES_THAT_NAME_KEYS)
    yield from filter(os.path.isabs, named)
