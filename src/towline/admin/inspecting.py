"""At a site: finds out what runs there, and what a new `deployment.toml` would do to it. It changes nothing."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Iterator
from pathlib import Path

from towline.admin import survey
from towline.admin.change import is_in_batch, settings_read_at
from towline.deploy.chains import awake_turn
from towline.host import supervisor
from towline.host.home import Home
from towline.host.services import services
from towline.host.ssh import Ssh, SshError
from towline.host.toml import read_toml
from towline.host.turns import Turns
from towline.net import sockets
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment, StoreConfig
from towline.protocol.identity import Identity
from towline.store.server.index import INDEX_FILE

_SSH_WITHIN_S = _DISK_WITHIN_S = 30.0


def running_file(home: Home, site: str) -> tuple[Path, Deployment] | None:
    """The home's file, unless the daemons were started with one that differs in something that they read."""
    found = []
    for file in (home.file, *supervisor.running_files(home), Turns(home, site).started_with):
        with contextlib.suppress(OSError, Refusal):
            found.append((file, read_toml(file, Deployment)))
    differing = [each for each in found if settings_read_at(each[1], site) != settings_read_at(found[0][1], site)]
    return next(iter(differing or found), None)


def is_running(home: Home, site: str, deployment: Deployment) -> bool:
    if is_in_batch(deployment, site):
        return bool(asyncio.run(awake_turn(Turns(home, site))))
    return _any_listens([each.address for each in services(deployment) if each.site == site])


def _any_listens(addresses: list[str]) -> bool:
    return bool(survey.reach([each for each in addresses if not each.startswith(sockets.UNIX)], ""))


def obstacles(home: Home, site: str, before: Deployment, after: Deployment) -> Iterator[str]:
    """What would keep the daemons from starting again."""
    own_ports = {each.address.rpartition(":")[2] for each in services(before)}
    for each in services(after) if not is_in_batch(after, site) else ():
        if each.site == site and each.address.rpartition(":")[2] not in own_ports and sockets.is_local(each.address):
            try:
                sockets.bind(each.address, home.path).close()
            except OSError as error:
                yield f"{each.name} cannot listen on {each.address}: {error.strerror}"
    for store in _stores(after, site) if is_in_batch(after, site) else ():  # going back would take another job
        nearest = next(filter(os.path.lexists, (folder := home.resolve(store.path), *folder.parents)))
        if store not in _stores(before, site) and not (nearest.is_dir() and os.access(nearest, os.W_OK)):
            yield f"a store cannot be kept in {folder}, since {nearest} is not a folder that this account can write"


def unusable_bucket(site: str, before: Deployment | None, after: Deployment) -> str:
    """Says which new bucket cannot be listed, if any. Its server would start and answer, but could store nothing."""
    known = {(each.s3_url, each.s3_endpoint) for each in _stores(before, site)} if before else set()
    for index, store in enumerate(_stores(after, site)):
        if not store.s3_url or (store.s3_url, store.s3_endpoint) in known:
            continue
        from towline.store.server.s3 import S3Blobs  # boto3 is slow to import

        try:
            S3Blobs(store.s3_url, store.s3_endpoint, str(Identity("store", str(index), site))).owner("")
        except OSError as error:
            # Another host may have keys and routes that this one lacks.
            if "NoSuchBucket" in str(error) or (sockets.is_local(store.address) and not is_in_batch(after, site)):
                return f"a store cannot be kept in {store.s3_url}: {error.strerror}"
    return ""


def failed_store(home: Home, site: str, before: Deployment, after: Deployment) -> str:
    """Says which store is to stay in a folder that gives errors, if any is. Its server would not start again."""
    kept = {each.path for each in _stores(after, site)}
    for store in _stores(before, site):
        folder = home.resolve(store.path)
        if store.path in kept and sockets.is_local(store.address) and (error := _error_of(folder)):
            return f"the store at {site} cannot use {folder}: {error}"
    return ""


def _error_of(folder: Path) -> str:
    found: list[str] = []

    def look() -> None:
        try:
            os.listdir(folder)
            found.append("" if os.access(folder, os.W_OK) else "it cannot be written")
        except OSError as error:
            found.append("" if isinstance(error, FileNotFoundError) else str(error.strerror))

    (thread := threading.Thread(target=look, daemon=True)).start()
    thread.join(_DISK_WITHIN_S)
    return found[0] if found else "it does not answer"


def stores_given_up(home: Home, site: str, before: Deployment, after: Deployment) -> dict[str, bool]:
    """The paths of the stores that no server would serve any more, each with whether its data may still be there."""
    found: dict[str, bool] = {}
    for index, old in enumerate(_stores(before, site)):
        # A server's objects lie under a prefix that is named after its place in the list.
        heirs = [new for place, new in enumerate(_stores(after, site)) if place == index or not old.s3_url]
        if not any(_has_same_data(home, old, new) for new in heirs):
            is_there = _any_listens([old.address]) or _index_of(home, old) is not None
            found[old.path] = is_there or found.get(old.path, False)
    return found


def _stores(deployment: Deployment, site: str) -> list[StoreConfig]:
    return deployment.sites[site].stores if site in deployment.sites else []


def _has_same_data(home: Home, old: StoreConfig, new: StoreConfig) -> bool:
    if (old.s3_url, old.s3_endpoint) != (new.s3_url, new.s3_endpoint):
        return False
    if (old.path, old.address.rpartition(":")[0]) == (new.path, new.address.rpartition(":")[0]):
        return True
    return (index := _index_of(home, new)) is not None and index == _index_of(home, old, seen_from=new)


def _index_of(home: Home, store: StoreConfig, seen_from: StoreConfig | None = None) -> str | None:
    """The real path of its index, if the host of that server finds one."""
    file, address = home.resolve(store.path) / INDEX_FILE, (seen_from or store).address
    if not sockets.is_local(address):
        with contextlib.suppress(SshError):  # that host may be dead, and the folder on a file system that this one has
            look = ["sh", "-c", 'realpath -e -- "$1" || true', "sh", str(file)]
            said = os.fsdecode(Ssh(sockets.split_address(address)[0]).run(look, timeout_s=_SSH_WITHIN_S))
            return next((line for line in said.splitlines() if line.endswith(INDEX_FILE)), None)
    return os.path.realpath(file) if os.path.exists(file) else None
