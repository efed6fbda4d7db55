"""Pilots as EC2 Spot instances, found by their tags.

A worker ends itself when its proxy exits, when its set-up fails or hangs, and so also when it has lost its agent.
"""

import asyncio
import base64
import contextlib
import functools
import hashlib
import io
import itertools
import math
import shlex
import tarfile
from collections.abc import Callable
from typing import Any, TypeVar

import botocore.config
import msgspec
from botocore.exceptions import ClientError
from msgspec.structs import replace

from towline.host.aws import RenewedClient
from towline.host.clock import now_s
from towline.host.sightings import Sightings
from towline.host.threads import ThreadPool
from towline.net import sockets
from towline.protocol.base import PilotId
from towline.protocol.identity import Identity
from towline.protocol.providers import Ec2Config, Listed, PilotRequest, SlurmConfig
from towline.site.providers import handover, shell
from towline.site.providers.base import QueueError, QueueRefusal, Site

MAX_USER_DATA_BYTES = 16 << 10
_HANDOVER_RETRY_S = 1.0
_TAG = "towline-pilot"
_LIVE_STATES = ["pending", "running", "stopping", "stopped"]
_TRY_ANOTHER = {"InsufficientInstanceCapacity", "InsufficientCapacity", "SpotMaxPriceTooLow", "Unsupported"}
_TRY_ANOTHER |= {"InsufficientFreeAddressesInSubnet", "MaxSpotInstanceCountExceeded", "UnfulfillableCapacity"}
_TRY_ANOTHER |= {"InsufficientVolumeCapacity"}
_FAILURE_LASTS_S = 900.0
_Place = tuple[str, str]  # an instance type and a subnet
T = TypeVar("T")

# Calls to a silent API must not take the threads that the agent needs to save its state, for which launches wait.
_threads = ThreadPool(32, "ec2")


class Ec2Provider:
    def __init__(self, site: Site, config: Ec2Config) -> None:
        self._site, self._config = site, config
        self._credential = site.home.credential(Identity("proxy", "node", site.name))
        self._handovers: dict[str, asyncio.Task[None]] = {}  # by instance
        self._sightings = Sightings(site.home, site.name)  # workers do not share the home, so they cannot write these
        limits = botocore.config.Config(
            connect_timeout=config.timeout_s / 4,
            read_timeout=config.timeout_s / 2,
            retries={"mode": "standard", "max_attempts": 2},
        )
        self._renewed = RenewedClient(
            lambda session: session.client("ec2", config.region, endpoint_url=config.endpoint_url, config=limits)
        )
        self._failed_at_s: dict[_Place, float] = {}
        self._unproven: dict[str, _Place] = {}  # by name: workers that were launched, and have not yet come up

    @property
    def _client(self) -> Any:
        return self._renewed.current()

    def _places(self) -> list[_Place]:
        """In the configured order, but those that have lately failed come last, the newest failure at the very end."""
        recent = {place: at_s for place, at_s in self._failed_at_s.copy().items() if at_s > now_s() - _FAILURE_LASTS_S}
        places = itertools.product(self._config.instance_types, self._config.subnets or [""])
        return sorted(places, key=lambda place: recent.get(place, -math.inf))

    async def submit(self, request: PilotRequest) -> None:
        if request.nodes != 1:
            raise QueueRefusal("an EC2 pilot is one instance: set max_nodes_per_pilot = 1")
        await _in_thread(lambda: self._launch(request))

    def _launch(self, request: PilotRequest) -> None:
        self._sightings.forget_old()
        name, shortages = self._site.queue_name(request.id), []
        for kind, subnet in self._places():
            token = hashlib.sha256(f"{name} {kind} {subnet}".encode()).hexdigest()  # makes a repeat harmless
            try:
                place = {"SubnetId": subnet} if subnet else {}
                self._client.run_instances(
                    **self._launch_options(request), **place, InstanceType=kind, ClientToken=token
                )
                self._unproven[name] = kind, subnet
                return
            except ClientError as error:
                self._failed_at_s[kind, subnet] = now_s()
                if error.response["Error"]["Code"] in _TRY_ANOTHER:
                    shortages.append(f"{kind}: {error.response['Error']['Code']}")
                elif error.response["ResponseMetadata"]["HTTPStatusCode"] < 500:
                    raise QueueRefusal(str(error)) from None
                else:
                    raise
        raise QueueRefusal(f"EC2 has no Spot instance to give ({'; '.join(shortages)})")

    def _launch_options(self, request: PilotRequest) -> dict[str, Any]:
        config, name = self._config, self._site.queue_name(request.id)
        spot = {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"}
        spot |= {"MaxPrice": config.max_price} if config.max_price else {}
        tags = [{"Key": key, "Value": name} for key in ("Name", _TAG)]
        options = {
            "ImageId": config.image,
            "MinCount": 1,
            "MaxCount": 1,
            "InstanceMarketOptions": {"MarketType": "spot", "SpotOptions": spot},
            "InstanceInitiatedShutdownBehavior": "terminate",
            "MetadataOptions": {"HttpEndpoint": "enabled", "HttpTokens": "required"},
            "TagSpecifications": [{"ResourceType": "instance", "Tags": tags}],
            "UserData": self.boot_script(request),
            "SecurityGroupIds": config.security_groups,
            "KeyName": config.key_name,
            "BlockDeviceMappings": self._disks,
        }
        return {key: value for key, value in options.items() if value}

    @functools.cached_property
    def _disks(self) -> list[dict[str, Any]]:
        if not self._config.disk_gb:
            return []
        if not (images := self._client.describe_images(ImageIds=[self._config.image])["Images"]):
            raise QueueRefusal(f"there is no image {self._config.image} in {self._config.region}")
        volume = {"VolumeSize": self._config.disk_gb, "DeleteOnTermination": True}
        return [{"DeviceName": images[0]["RootDeviceName"], "Ebs": volume}]

    def boot_script(self, request: PilotRequest) -> str:
        config, user = self._config, shlex.quote(self._config.user)
        watcher = [config.python or "python3", "-m", "towline.site.providers.spot", "--metadata", config.metadata_url]
        token = handover.token_for(self._credential, self._site.queue_name(request.id))
        watcher += ["--site", self._site.name, "--token", token, "--port", str(config.handover_port)]
        listen = f' --listen "{config.listen}"' if config.listen else ""
        watcher += ["--wall-s", str(request.wall_s)] if request.wall_s else []
        proxy = shell.proxy_line(self._site, config, request.id, "0", home=".")
        script = f"""#!/bin/bash
halt_worker() {{ {config.halt}; }}
trap halt_worker EXIT
(sleep {self._site.home.deployment.timing.orphan_s}; halt_worker) & watchdog=$!
{shell.setup_lines(config)}
set -e
cd "$(mktemp -d)"
base64 -d <<'END' | tar -xz
{self._packed_home}END
chown -R {user} .
kill "$watchdog"
[ "$(id -un)" = {user} ] || become=(setpriv --reuid {user} --regid "$(id -g {user})" --init-groups)
HOME=$PWD "${{become[@]}}" {shlex.join(watcher)}{listen} -- {proxy}
"""
        if len(script.encode()) > MAX_USER_DATA_BYTES:
            raise QueueRefusal("the set-up lines and deployment.toml exceed EC2's 16 KB of user data")
        return script

    @functools.cached_property
    def _packed_home(self) -> str:
        """The authority's certificate, and the deployment without other sites' providers, which may hold secrets."""
        home, packed = self._site.home, io.BytesIO()
        sites = {  # a site whose daemons run in batch jobs must have a provider, so it gets a blank one
            name: replace(site, provider=SlurmConfig() if site.daemons == "batch" else None)
            for name, site in home.deployment.sites.items()
        }
        deployment = replace(home.deployment, sites=sites | {self._site.name: self._site.config})
        files = {home.file: msgspec.toml.encode(deployment), home.authority: home.authority.read_bytes()}
        with tarfile.open(fileobj=packed, mode="w:gz") as archive:
            for file, data in files.items():
                entry = tarfile.TarInfo(str(file.relative_to(home.path)))
                entry.size, entry.mode = len(data), 0o600
                archive.addfile(entry, io.BytesIO(data))
        # The time in gzip's header is zeroed: EC2 takes a repeated token only with the very same request.
        return base64.encodebytes(packed.getvalue()[:4] + bytes(4) + packed.getvalue()[8:]).decode()

    async def poll(self) -> list[Listed]:
        listing, handovers = [], {}
        for instance in await _in_thread(lambda: self._instances(self._site.name_prefix + "*")):
            name = next(tag["Value"] for tag in instance["Tags"] if tag["Key"] == _TAG)
            if (id := self._site.pilot_named(name)) is None:
                continue
            state, reason = instance["State"]["Name"], instance.get("StateReason", {})
            listed = Listed(id=id, state="running", nodes=1, setup_s=self._site.home.deployment.timing.orphan_s)
            if state not in ("pending", "running"):
                listed.state, listed.detail = "ended", f"EC2 says {state}: {reason.get('Message', 'no reason given')}"
                listed.end = "preempted" if reason.get("Code", "").startswith("Server.SpotInstance") else None
                if place := self._unproven.pop(name, None):
                    self._failed_at_s[place] = now_s()
            elif address := instance.get("PrivateIpAddress"):
                begun = self._handovers.pop(instance["InstanceId"], None)
                handovers[instance["InstanceId"]] = begun or asyncio.create_task(self._hand_over(name, address))
            listing.append(listed)
        for task in self._handovers.values():  # of instances that have gone
            task.cancel()
        self._handovers = handovers
        if self._sightings.are_kept:
            await _in_thread(lambda: self._note_running(listing))
        return listing

    def _note_running(self, listing: list[Listed]) -> None:
        """If this agent stops now, they run until they are orphans, unless EC2 takes them back."""
        for listed in listing:
            if listed.state == "running":
                self._sightings.note(listed.id, self._config.poll_s + self._site.home.deployment.timing.orphan_s)

    async def _hand_over(self, name: str, host: str) -> None:
        """Tries for as long as a worker may take to boot and set up, and then waits."""
        address = sockets.join_address(host, self._config.handover_port)
        give_up_s = now_s() + 3 * self._site.home.deployment.timing.orphan_s
        while now_s() < give_up_s:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_HANDOVER_RETRY_S):
                    sock = await sockets.connect(address, self._site.home.path)
                with sock:
                    token = handover.token_for(self._credential, name)
                    await asyncio.to_thread(handover.give, sock, self._credential, token)
                self._unproven.pop(name, None)
                return
            await asyncio.sleep(_HANDOVER_RETRY_S)

    async def cancel(self, pilot: PilotId) -> None:
        def terminate() -> None:
            live = {"Name": "instance-state-name", "Values": _LIVE_STATES}
            if ids := [each["InstanceId"] for each in self._instances(self._site.queue_name(pilot), live)]:
                self._client.terminate_instances(InstanceIds=ids)
            self._sightings.note_end(pilot)

        self._unproven.pop(self._site.queue_name(pilot), None)
        await _in_thread(terminate)

    def _instances(self, name: str, *filters: dict[str, Any]) -> list[dict[str, Any]]:
        pages = self._client.get_paginator("describe_instances").paginate(
            Filters=[{"Name": f"tag:{_TAG}", "Values": [name]}, *filters], PaginationConfig={"PageSize": 1000}
        )
        return [instance for page in pages for group in page["Reservations"] for instance in group["Instances"]]


async def _in_thread(call: Callable[[], T]) -> T:
    try:
        return await asyncio.get_running_loop().run_in_executor(_threads, call)
    except QueueError:
        raise
    except Exception as error:  # not all of botocore's errors have a common base
        raise QueueError(" ".join(str(error).split())[:500]) from None
