"""Installs the running release in a site's account. It needs only bash, tar and a Python there.

Each attempt fills a new folder, `releases/ID.ATTEMPT` in the site's home. The link `releases/ID` is made last, once
that folder has been seen to work. So an interrupted attempt is never used, and no release that runs is touched.
"""

import hashlib
import re
import secrets
import sys
import tempfile
from collections.abc import Callable
from pathlib import PurePosixPath
from shlex import join, quote

from towline.admin import release
from towline.admin.accounts import Account, Login
from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.providers import SlurmConfig
from towline.site.providers.shell import setup_lines

_LOOK_WITHIN_S = 300.0
_PYTHONS = [f"python3.{sys.version_info.minor}", "python3", *(f"python3.{minor}" for minor in range(11, 20))]
_DESCRIBE_PYTHON = (
    "import os, sys, venv; assert sys.version_info >= (3, 11) and not sys.abiflags; "
    "print('towline-finds version %d %d' % sys.version_info[1:3], os.confstr('CS_GNU_LIBC_VERSION').split('.')[1]); "
    "print('towline-finds python', sys.executable)"
)
_LOOK = """
cd && echo && echo towline-finds home "$PWD"
echo towline-finds machine "$(uname -sm)"
[ ! -e {authority} ] || echo towline-finds authority "$(sha256sum <{authority})"
[ ! -e {authority_key} ] || echo towline-finds admin yes
[ ! -e {file} ] || echo towline-finds file yes
[ ! -x {link}/bin/python ] || echo towline-finds installed "$(readlink {link})"
for python in {pythons}; do "$python" -I -c {describe} 2>/dev/null && break; done
true
"""
_UNPACK = 'umask 077 && mkdir -p "$1" && cd "$1" && rm -rf "$2" "$2".* && mkdir "$3" && exec tar -xzof - -C "$3"'
_TRY_IMPORTS = "import towline.admin.at_site, towline.host.mpich as m, sqlite3, uvloop; m.library_dirs()"


def install(home: Home, site: str, account: Account, login: Login, tell: Callable[[str], object]) -> PurePosixPath:
    """Does nothing if the release is there. Returns its folder, in which `python` runs in the site's environment."""
    name, directory = release.release_id(), (account.directory or f"towline-{site}").removeprefix("~/")
    found = _look(account, login, directory, name)
    site_home = PurePosixPath(found["home"], directory)
    ours = hashlib.sha256(home.authority.read_bytes()).hexdigest() if home.authority.exists() else None
    if "authority" in found and found["authority"].split()[0] != ours:
        raise Refusal(f"{site_home} at {site} holds another deployment: name another directory with --dir")
    _require_own_home(home, site, site_home, found)
    folder = site_home / "releases" / found.get("installed", f"{name}.{secrets.token_hex(3)}")
    python, steps = quote(f"{folder}/bin/python"), ["set -e", f"cd {quote(str(folder))}"]
    if "installed" not in found:
        with tempfile.TemporaryFile() as archive:
            release.pack(_platform(site, account, found), archive, tell)
            tell(f"{site}: installing Towline in {site_home} ({archive.tell() / 1e6:.0f} MB to send)")
            archive.seek(0)
            login.run(["sh", "-c", _UNPACK, "sh", str(folder.parent), name, folder.name], archive)
        steps += [f"{quote(found['python'])} -I -m venv --without-pip . >&2", f"{python} -I -c {quote(_TRY_IMPORTS)}"]
        steps += [f"{python} -I -m compileall -qq lib/*/site-packages/towline || true"]  # which only saves time later
    steps += _write_script("python", _launcher(account, f'TOWLINE_HOME={quote(str(site_home))} exec {python} -P "$@"'))
    steps += _write_script("towline", f'exec {quote(f"{folder}/python")} -m towline "$@"')
    if "installed" not in found:
        steps += ["sync -f . || true", f"ln -sT {folder.name} ../{name}"]
    try:
        login.run(["sh"], _launcher(account, "\n".join(steps)).encode())
    except Refusal as error:
        raise Refusal(
            f"the installation in {site_home} did not finish, and can be run again: {error}", error.code
        ) from None
    return folder


def _require_own_home(home: Home, site: str, site_home: PurePosixPath, found: dict[str, str]) -> None:
    """A site may have run from the admin's home. It cannot be taken over there, and must not start anew elsewhere."""
    remedy = (
        f"To give {site} a home of its own, run `towline down` there and `towline export {site} DIR`, move the folder "
        f"of each `path` of its daemons (by default state/{site}, and state/coordinator if it has one) to the same "
        "place in DIR, and run `towline up` with TOWLINE_HOME=DIR. Do so for each site that has run there. Then run "
        f"`towline add-site {site}` with --dir DIR"
    )
    if "admin" in found:
        raise Refusal(f"{site_home} has the authority's key, which a site that `apply` changes must not hold. {remedy}")
    if "file" not in found and (folders := _data_in(home, site)):
        raise Refusal(
            f"{site} has run from {home.path}, and would start in {site_home} without its data in {', '.join(folders)}."
            f" {remedy}. If that data is not needed, remove those folders instead"
        )


def _data_in(home: Home, site: str) -> list[str]:
    """The site's folders in use whose paths would mean another place in another home."""
    if not home.file.exists() or site not in home.deployment.sites:
        return []
    paths = [each.path for each in home.deployment.coordinators if each.site == site]
    paths += [each.path for each in home.deployment.sites[site].stores]
    return [path for path in paths if not path.startswith(("/", "~")) and any(home.resolve(path).glob("*"))]


def _look(account: Account, login: Login, directory: str, name: str) -> dict[str, str]:
    if chosen := account.python:
        pythons = ["./" + chosen[2:] if chosen.startswith("~/") else chosen]
    else:
        pythons = _PYTHONS if account.ssh else [sys.executable]
    directory = directory if directory.startswith("/") else f"./{directory}"
    script = _LOOK.format(
        authority=quote(f"{directory}/credentials/authority.crt"),
        authority_key=quote(f"{directory}/credentials/authority.key"),
        file=quote(f"{directory}/deployment.toml"),
        link=quote(f"{directory}/releases/{name}"),
        pythons=join(pythons),
        describe=quote(_DESCRIBE_PYTHON),
    )
    said = login.run(["sh"], _launcher(account, script).encode(), _LOOK_WITHIN_S).decode(errors="replace")
    if "home" not in (found := dict(re.findall(r"(?m)^towline-finds (\w+) (.*)", said))):
        raise Refusal(
            f"`bash -l` runs no commands at {account.ssh or 'this account'}: if ~/.bash_profile starts another shell, "
            "let it do so only when it is interactive"
        )
    return found


def _platform(site: str, account: Account, found: dict[str, str]) -> release.Platform:
    if found["machine"] != "Linux x86_64":
        raise Refusal(f"{site} is {found['machine']}, and Towline runs only on x86-64 Linux")
    if "python" not in found:
        lack = f"{account.python} at {site} is not" if account.python else f"the PATH at {site} does not have"
        raise Refusal(f"{lack} a Python from 3.11 on: give --setup 'module load python' or the like, or --python PATH")
    platform = release.Platform(*map(int, found["version"].split()))
    if platform.glibc < (least := release.least_glibc()):
        raise Refusal(
            f"{site} has glibc 2.{platform.glibc}, and this build of Towline needs 2.{least}. Build its wheel on the "
            "oldest Linux among your sites, with glibc 2.28 or later, and install that wheel here"
        )
    return platform


def _launcher(account: Account, script: str) -> str:
    """Runs the script after the login profile and the set-up lines, which get neither its stdin nor its stdout."""
    setup = setup_lines(SlurmConfig(setup=account.setup))
    inner = f"{setup}\nunset PYTHONPATH PYTHONHOME\nexec <&8 >&9 8<&- 9>&-\n{script}"
    return f'exec /bin/bash -lc {quote(inner)} towline "$@" 8<&0 9>&1 </dev/null >/dev/null\n'


def _write_script(name: str, text: str) -> list[str]:
    draft = f"{name}.new"
    return [f"printf '#!/bin/sh\\n%s\\n' {quote(text)} >|{draft}", f"chmod +x {draft}", f"mv -f {draft} {name}"]
