"""`python -m towline.coordinator --home HOME --site SITE --index INDEX`"""

import asyncio
import contextlib
from pathlib import Path

from towline.coordinator.control.api import ControlStore
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.garbage import keep_collections_short
from towline.coordinator.replica import Replica
from towline.host.daemon import run_daemon
from towline.host.folder_owner import claim_folder
from towline.host.home import Home
from towline.host.private_places import note_data_folder
from towline.host.tasks import watched
from towline.net.network import Network
from towline.net.revocation_push import keep_telling
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity


def refuse_other_kind(path: Path, *, replicated: bool) -> None:
    """Starting empty beside records of the other kind would leave all their jobs behind."""
    lone, replica = path / "control.sqlite", path / "etcd"
    own, other = (replica, lone) if replicated else (lone, replica)
    if other.exists() and not own.exists():
        was, now = ("a lone coordinator", "several") if replicated else ("one of several coordinators", "one")
        raise Refusal(
            f"{other} holds the records of {was}, and deployment.toml now lists {now}. Jobs cannot be carried over: "
            "undo the edit. To give up all jobs and their data, name an empty `path`, and run `towline accept-loss`"
        )


async def open_control_store(network: Network, index: int) -> ControlStore:
    home = network.home
    replicas = home.deployment.coordinators
    path = home.resolve(replicas[index].path)
    refuse_other_kind(path, replicated=len(replicas) > 1)
    if len(replicas) > 1:
        from towline.coordinator.control.etcd import open_etcd  # grpc is slow to import

        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        claim_folder(path / "coordinator-owner", str(network.identity))
        note_data_folder(home, path / "etcd")
        return await open_etcd(home, index)
    note_data_folder(home, path / "control.sqlite")
    return MirroredStore(SqliteStore(path), network, path / "adopt-records")


async def serve(home: Home, site: str, index: int) -> None:
    replicas = home.deployment.coordinators
    if not 0 <= index < len(replicas) or replicas[index].site != site:
        raise Refusal(f"{home.file} has no coordinator {index} at {site}")
    network = Network(home, Identity("coordinator", str(index), site))
    async with contextlib.AsyncExitStack() as stack:
        control = await open_control_store(network, index)
        stack.push_async_callback(control.close)
        replica = Replica(network, control, home.resolve(replicas[index].path))
        stack.callback((await network.listen(replicas[index].address, replica.on_link)).close)
        if address := replicas[index].web:
            from towline.web.server import start_web  # slow to import, and an embedded deployment has no use for it

            web = await start_web(home, network.identity, address, replica.ask, replica.metrics)
            stack.push_async_callback(web.close)
        stack.callback(watched(asyncio.create_task(keep_telling(network))).cancel)
        await replica.campaign_forever()


if __name__ == "__main__":
    keep_collections_short()
    run_daemon(serve)
