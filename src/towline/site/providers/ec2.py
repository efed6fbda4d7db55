"""Pilots as EC2 Spot instances, found by their tags.

A worker ends itself when its proxy exits, when its set-up fails or hangs, and so also when it has lost its agent.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from typing import Any, TypeVar

import botocore.config
from botocore.exceptions import ClientError

from towline.host.aws import RenewedClient
from towline.host.clock import now_s
from towline.host.sightings import Sightings
from towline.host.threads import ThreadPool
from towline.net import sockets
from towline.protocol.base import PilotId
from towline.protocol.identity import Identity
from towline.protocol.providers import Ec2Config, Listed, PilotRequest
from towline.site.providers import handover
from towline.site.providers.base import QueueError, QueueRefusal, Site
from towline.site.providers.ec2_boot import boot_script
from towline.site.providers.ec2_launches import (
    FIRST_PILOT_TAG,
    Ec2Error,
    Launches,
    first_name_of,
    pilot_of,
    tag_values_with,
)

_HANDOVER_RETRY_S = 1.0
_LIVE_STATES = ["pending", "running", "stopping", "stopped"]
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
        self._launches = Launches(site, config, self._run_instances)

    @property
    def _client(self) -> Any:
        return self._renewed.current()

    async def submit(self, request: PilotRequest) -> None:
        if request.nodes != 1:
            raise QueueRefusal("an EC2 pilot is one instance: set max_nodes_per_pilot = 1")
        await self._launches.launch(request)

    async def _run_instances(self, first: PilotRequest, arguments: dict[str, Any]) -> int:
        def run() -> int:
            self._sightings.forget_old()
            given = {key: value for key, value in (self._launch_options(first) | arguments).items() if value}
            return len(self._client.run_instances(**given).get("Instances", ()))

        return await _in_thread(run)

    def _launch_options(self, first: PilotRequest) -> dict[str, Any]:
        config, token = self._config, handover.token_for(self._credential, self._site.queue_name(first.id))
        spot = {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"}
        spot |= {"MaxPrice": config.max_price} if config.max_price else {}
        return {
            "ImageId": config.image,
            "InstanceMarketOptions": {"MarketType": "spot", "SpotOptions": spot},
            "InstanceInitiatedShutdownBehavior": "terminate",
            "MetadataOptions": {"HttpEndpoint": "enabled", "HttpTokens": "required"},
            "UserData": boot_script(self._site, config, token, first.wall_s),
            "SecurityGroupIds": config.security_groups,
            "KeyName": config.key_name,
            "BlockDeviceMappings": self._disks,
        }

    @functools.cached_property
    def _disks(self) -> list[dict[str, Any]]:
        if not self._config.disk_gb:
            return []
        if not (images := self._client.describe_images(ImageIds=[self._config.image])["Images"]):
            raise QueueRefusal(f"there is no image {self._config.image} in {self._config.region}")
        volume = {"VolumeSize": self._config.disk_gb, "DeleteOnTermination": True}
        return [{"DeviceName": images[0]["RootDeviceName"], "Ebs": volume}]

    async def poll(self) -> list[Listed]:
        listing, handovers = [], {}
        for instance in await _in_thread(self._instances):
            if (id := pilot_of(self._site, instance)) is None:
                continue
            state, reason = instance["State"]["Name"], instance.get("StateReason", {})
            listed = Listed(id=id, state="running", nodes=1, setup_s=self._site.home.deployment.timing.orphan_s)
            if state not in ("pending", "running"):
                listed.state, listed.detail = "ended", f"EC2 says {state}: {reason.get('Message', 'no reason given')}"
                listed.end = "preempted" if reason.get("Code", "").startswith("Server.SpotInstance") else None
                self._launches.note_end(id)
            elif address := instance.get("PrivateIpAddress"):
                begun = self._handovers.pop(instance["InstanceId"], None)
                handovers[instance["InstanceId"]] = begun or asyncio.create_task(
                    self._hand_over(id, first_name_of(instance), address)
                )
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

    async def _hand_over(self, pilot: PilotId, first_name: str, host: str) -> None:
        """Tries for as long as a worker may take to boot and set up, and then waits."""
        address = sockets.join_address(host, self._config.handover_port)
        give_up_s = now_s() + 3 * self._site.home.deployment.timing.orphan_s
        while now_s() < give_up_s:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_HANDOVER_RETRY_S):
                    sock = await sockets.connect(address, self._site.home.path)
                with sock:
                    token = handover.token_for(self._credential, first_name)
                    await asyncio.to_thread(handover.give, sock, self._credential, token, pilot)
                self._launches.forget(pilot)
                return
            await asyncio.sleep(_HANDOVER_RETRY_S)

    async def cancel(self, pilot: PilotId) -> None:
        def terminate() -> None:
            live = {"Name": "instance-state-name", "Values": _LIVE_STATES}
            found = self._instances({"Name": "tag-value", "Values": tag_values_with(self._site, pilot)}, live)
            if ids := [each["InstanceId"] for each in found if pilot_of(self._site, each) == pilot]:
                self._client.terminate_instances(InstanceIds=ids)
            self._sightings.note_end(pilot)

        self._launches.forget(pilot)
        await _in_thread(terminate)

    def _instances(self, *filters: dict[str, Any]) -> list[dict[str, Any]]:
        own = {"Name": f"tag:{FIRST_PILOT_TAG}", "Values": [self._site.name_prefix + "*"]}
        pages = self._client.get_paginator("describe_instances").paginate(
            Filters=[own, *filters], PaginationConfig={"PageSize": 1000}
        )
        return [instance for page in pages for group in page["Reservations"] for instance in group["Instances"]]


async def _in_thread(call: Callable[[], T]) -> T:
    try:
        return await asyncio.get_running_loop().run_in_executor(_threads, call)
    except QueueError:
        raise
    except ClientError as error:
        answer = error.response
        raise Ec2Error(
            _in_a_line(error), answer["Error"].get("Code", ""), answer["ResponseMetadata"]["HTTPStatusCode"]
        ) from None
    except Exception as error:  # not all of botocore's errors have a common base
        raise QueueError(_in_a_line(error)) from None


def _in_a_line(error: Exception) -> str:
    return " ".join(str(error).split())[:500]
