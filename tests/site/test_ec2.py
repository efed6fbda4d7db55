"""EC2 Spot against moto and a fake metadata server, both on loopback. A worker's boot script really runs, here."""

import asyncio
import base64
import contextlib
import getpass
import http.server
import io
import os
import signal
import socket
import subprocess
import sys
import tarfile
import threading
import time

import boto3
import msgspec
import pytest
from botocore.exceptions import ClientError
from botocore.parsers import ResponseParserError
from botocore.stub import Stubber
from moto.ec2.exceptions import EC2ClientError
from moto.ec2.models.instances import InstanceBackend
from moto.server import ThreadedMotoServer
from msgspec.structs import replace

from tests.support.halo import halo_job
from tests.support.lab import wait_until
from towline.client import Client
from towline.embedded import describe_local
from towline.host.sightings import Sightings
from towline.protocol.deployment import AgentConfig, Deployment, GatewayConfig, StoreConfig, Timing
from towline.protocol.providers import Ec2Config, PilotRequest, SlurmConfig
from towline.site.providers import ec2_launches, handover, open_provider
from towline.site.providers.base import QueueError, QueueRefusal
from towline.store.server.s3 import S3Blobs


class Metadata(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        self.answer(
            200 if self.path == "/latest/api/token" and self.headers["X-aws-ec2-metadata-token-ttl-seconds"] else 400,
            b"token",
        )

    def do_GET(self):
        if self.headers["X-aws-ec2-metadata-token"] != "token":
            return self.answer(401, b"")
        due = self.path == "/latest/meta-data/spot/instance-action" and self.server.notices
        self.answer(200 if due else 404, self.server.notices.pop() if due else b"")

    def answer(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Cloud:
    def __init__(self, directory, endpoint_url, metadata):
        self.directory, self.endpoint_url, self.metadata = directory, endpoint_url, metadata
        self.ec2 = boto3.Session().client("ec2", "us-east-1", endpoint_url=endpoint_url)
        self.halted = directory / "halted"
        self.workers = {}
        # The agent connects to its workers' private addresses, so those must be loopback's.
        vpc = self.ec2.create_vpc(CidrBlock="127.77.0.0/16")["Vpc"]["VpcId"]
        self.subnet = self.ec2.create_subnet(VpcId=vpc, CidrBlock="127.77.0.0/24")["Subnet"]["SubnetId"]
        self.reserved = socket.create_server(("127.0.0.1", 0))  # keeps other tests off this port

    def config(self, **settings):
        return Ec2Config(
            **{
                "region": "us-east-1",
                "image": "ami-12c6146b",
                "instance_types": ["c5.large"],
                "endpoint_url": self.endpoint_url,
                "metadata_url": f"http://127.0.0.1:{self.metadata.server_port}",
                "halt": f"echo halted >> {self.halted}",
                "user": getpass.getuser(),
                "python": sys.executable,
                "subnets": [self.subnet],
                "listen": "$PRIVATE_ADDRESS",
                "handover_port": self.reserved.getsockname()[1],
                "poll_s": 1,
                **settings,
            }
        )

    def running(self):
        found = self.ec2.describe_instances(Filters=[{"Name": "instance-state-name", "Values": ["running"]}])
        return [instance for group in found["Reservations"] for instance in group["Instances"]]

    def boot_script(self, id):
        user_data = self.ec2.describe_instance_attribute(InstanceId=id, Attribute="userData")["UserData"]["Value"]
        return base64.b64decode(user_data).decode()

    def boot_new(self):
        for instance in self.running():
            if (id := instance["InstanceId"]) not in self.workers:
                script, address = self.boot_script(id), instance["PrivateIpAddress"]
                assert "shutdown" not in script and "169.254" not in script and address.startswith("127.")
                env = {"PATH": os.defpath, "TMPDIR": str(self.directory), "PRIVATE_ADDRESS": address}
                self.workers[id] = subprocess.Popen(["bash", "-c", script], env=env, start_new_session=True)


@pytest.fixture
def cloud(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "CONFIG_FILE", "SHARED_CREDENTIALS_FILE"):
        monkeypatch.setenv(f"AWS_{name}", "none")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    moto = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    moto.start()
    metadata = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Metadata)
    metadata.notices = []
    threading.Thread(target=metadata.serve_forever, daemon=True).start()
    cloud = Cloud(tmp_path, f"http://127.0.0.1:{moto.get_host_and_port()[1]}", metadata)
    yield cloud
    for worker in cloud.workers.values():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(worker.pid, signal.SIGKILL)
        worker.wait()
    if left := [instance["InstanceId"] for instance in cloud.running()]:  # moto's state outlives its server
        cloud.ec2.terminate_instances(InstanceIds=left)
    cloud.reserved.close()
    metadata.shutdown()
    metadata.server_close()
    moto.stop()


def test_a_job_leaves_a_worker_on_its_notice(cloud, describe, start_daemons, tmp_path):
    agents = [AgentConfig(address=f"unix:{tmp_path}/agent", path="agent")]  # a worker has a home of its own
    stores = [StoreConfig(address=f"unix:{tmp_path}/store", path="store")]
    home = describe(cloud.config(), agents=agents, stores=stores, notice_s=20)
    start_daemons(home)
    job, expected = halo_job(tmp_path / "input", ranks=2, run_s=25, checkpoint_every="1h")
    with Client(home.path) as client:
        (id,) = client.submit(job)
        wait_until(lambda: cloud.boot_new() or client.status(id).state == "running")
        assert {instance["InstanceLifecycle"] for instance in cloud.running()} == {"spot"}
        cloud.metadata.notices.append(b'{"action": "terminate", "time": "2030-01-01T00:00:00Z"}')
        wait_until(lambda: cloud.boot_new() or client.status(id).state == "completed", 120)
        assert client.status(id).incarnations[-1].resumed_from and b"".join(client.logs(id)) == expected
    wait_until(lambda: not cloud.running())


@pytest.mark.parametrize("setup", [[], ["false"], ["sleep 600"]])
async def test_a_worker_that_has_no_agent_or_cannot_start_ends_itself(cloud, describe, setup):
    provider = open_provider(describe(cloud.config(setup=setup), orphan_s=1), "here")
    await provider.submit(PilotRequest(id="p", nodes=1))
    cloud.boot_new()
    wait_until(cloud.halted.exists)


async def test_at_a_site_with_a_budget_a_worker_does_not_wait_long_for_its_credential(cloud, describe):
    home = describe(cloud.config(), budget_slot_hours=1)
    home.deployment.timing = Timing(patience_s=1)
    await open_provider(home, "here").submit(PilotRequest(id="p", nodes=1))
    cloud.boot_new()
    wait_until(cloud.halted.exists)


async def test_a_worker_is_taken_to_run_until_it_is_an_orphan_unless_its_agent_has_ended_it(cloud, describe):
    home = describe(cloud.config(), budget_slot_hours=1, orphan_s=900)
    provider = open_provider(home, "here")
    await provider.submit(PilotRequest(id="p", nodes=1))
    await provider.poll()
    assert Sightings(home, "here").newest_ages_s() == {"p": 0.0}
    await provider.cancel("p")
    await provider.poll()
    assert Sightings(home, "here").newest_ages_s()["p"] > 0


async def test_a_worker_that_loses_its_agent_after_the_handover_ends_itself(cloud, describe):
    provider = open_provider(describe(cloud.config(), orphan_s=25), "here")  # which also limits the handover
    await provider.submit(PilotRequest(id="p", nodes=1))
    cloud.boot_new()
    await provider.poll()
    await asyncio.to_thread(wait_until, cloud.halted.exists)
    assert list(cloud.directory.glob("tmp*/credentials/proxy-*.pem"))


async def test_user_data_holds_no_secret_and_a_stranger_at_the_workers_address_gets_none(cloud, describe):
    home = describe(cloud.config())
    here = home.deployment.sites["here"]
    other = SlurmConfig(env={"SLURM_JWT": "hush"}, setup=["export LICENCE=hush"])
    home.deployment.sites["there"] = replace(here, provider=other)
    home.save(home.deployment)
    provider = open_provider(home, "here")
    await provider.submit(PilotRequest(id="p", nodes=1))
    (instance,) = cloud.running()
    packed = cloud.boot_script(instance["InstanceId"]).split("tar -xz\n")[1].split("END\n")[0]
    with tarfile.open(fileobj=io.BytesIO(base64.b64decode(packed))) as archive:
        assert archive.getnames() == ["deployment.toml", "credentials/authority.crt"]
        assert b"hush" not in (text := archive.extractfile("deployment.toml").read())
        assert msgspec.toml.decode(text, type=Deployment).sites["here"] == here

    stolen = cloud.directory / "stolen"
    with socket.create_server((instance["PrivateIpAddress"], cloud.config().handover_port)) as server:
        await provider.poll()
        with pytest.raises(TimeoutError):
            await asyncio.to_thread(handover.take, server, home.authority, stolen, "0" * 64, 2.0)
    assert not stolen.exists()


async def test_a_worker_is_launched_though_another_site_runs_its_daemons_in_batch_jobs(cloud, describe):
    home = describe(cloud.config())
    home.deployment.sites["there"] = replace(
        home.deployment.sites["here"],
        provider=SlurmConfig(env={"SLURM_JWT": "hush"}),
        daemons="batch",
        agents=[AgentConfig(address="login:1", path="agent")],
        gateways=[GatewayConfig(address="login:2")],
        stores=[StoreConfig(address="login:3", path="store")],
    )
    home.deployment.sites["here"].gateways = [GatewayConfig(address="127.0.0.1:1", public="127.0.0.1:2")]
    home.save(home.deployment)
    await open_provider(home, "here").submit(PilotRequest(id="p", nodes=1))
    (instance,) = cloud.running()
    packed = cloud.boot_script(instance["InstanceId"]).split("tar -xz\n")[1].split("END\n")[0]
    with tarfile.open(fileobj=io.BytesIO(base64.b64decode(packed))) as archive:
        assert b"hush" not in (text := archive.extractfile("deployment.toml").read())
    assert msgspec.toml.decode(text, type=Deployment).sites["there"].daemons == "batch"


async def test_pilots_are_found_by_name_and_other_instances_are_left_alone(cloud, describe):
    home = describe(cloud.config())
    cloud.ec2.run_instances(ImageId="ami-12c6146b", MinCount=1, MaxCount=1)
    for id in ("p1", "p10"):
        await open_provider(home, "here").submit(PilotRequest(id=id, nodes=1))
    await open_provider(home, "here").cancel("p1")
    assert {each.id: each.state for each in await open_provider(home, "here").poll()} == {
        "p1": "ended",
        "p10": "running",
    }
    assert len(cloud.running()) == 2


def second_subnet(cloud):
    vpc = cloud.ec2.describe_subnets(SubnetIds=[cloud.subnet])["Subnets"][0]["VpcId"]
    return cloud.ec2.create_subnet(VpcId=vpc, CidrBlock="127.77.1.0/24")["Subnet"]["SubnetId"]


def watch_launches(provider, fault_of):
    """Returns a list that gets each call's arguments. `fault_of` gives the error that a call meets, if any."""
    calls = []

    def answer(params, **_):
        calls.append(dict(params))
        if fault := fault_of(params):
            status = 400 if fault.startswith("Invalid") else 500
            raise ClientError({"Error": {"Code": fault}, "ResponseMetadata": {"HTTPStatusCode": status}}, "Run")

    provider._client.meta.events.register("before-parameter-build.ec2.RunInstances", answer)
    return calls


def submit_all(provider, ids):
    return asyncio.gather(*(provider.submit(PilotRequest(id=id, nodes=1)) for id in ids), return_exceptions=True)


async def test_a_gang_takes_one_call_and_one_zone_through_throttles_and_each_pilot_is_found_again(cloud, describe):
    home, ids = describe(cloud.config(subnets=[cloud.subnet, second_subnet(cloud)])), [f"t1-{n}" for n in range(60)]
    provider, faults = open_provider(home, "here"), ["RequestLimitExceeded"] * 3
    calls = watch_launches(provider, lambda _: faults and faults.pop())
    assert await submit_all(provider, ids) == [None] * 60
    assert [(call["SubnetId"], call["MinCount"]) for call in calls] == [(cloud.subnet, 60)] * 4
    assert all(len(tag["Value"]) <= 256 for tag in calls[0]["TagSpecifications"][0]["Tags"])
    for id in (cancelled := ["t1-0", "t1-5", "t1-59"]):
        await open_provider(home, "here").cancel(id)
    listing = await open_provider(home, "here").poll()
    assert sorted(each.id for each in listing) == sorted(ids)
    assert {each.id for each in listing if each.state == "ended"} == set(cancelled)


@pytest.mark.parametrize(("rooms", "launched"), [((2, 5), (0, 5)), ((3, 3), (3, 2)), ((1, 2), (1, 2))])
async def test_a_gang_is_spread_only_if_no_zone_has_room_for_it(cloud, describe, rooms, launched):
    room = dict(zip(subnets := [cloud.subnet, second_subnet(cloud)], rooms, strict=True))
    provider = open_provider(describe(cloud.config(subnets=subnets)), "here")

    def taken(subnet):
        return sum(instance["SubnetId"] == subnet for instance in cloud.running())

    def shortage(call):
        return call["MinCount"] + taken(call["SubnetId"]) > room[call["SubnetId"]] and "InsufficientInstanceCapacity"

    watch_launches(provider, shortage)
    results = dict(zip(ids := "abcde", await submit_all(provider, ids), strict=True))
    assert tuple(map(taken, subnets)) == launched
    assert {each.id for each in await provider.poll()} == {id for id in ids if results[id] is None}
    assert sum(isinstance(result, QueueRefusal) for result in results.values()) == 5 - sum(launched)


@pytest.mark.parametrize(("code", "quota"), [("MaxSpotInstanceCountExceeded", 7), ("VcpuLimitExceeded", 1)])
async def test_a_call_beyond_the_quota_is_halved_until_the_quota_is_full(cloud, describe, code, quota):
    provider = open_provider(describe(cloud.config()), "here")
    watch_launches(provider, lambda call: call["MaxCount"] + len(cloud.running()) > quota and code)
    results = await submit_all(provider, "abcdefghij")
    assert results[:quota] == [None] * quota == [None] * len(await provider.poll())
    assert all(isinstance(result, QueueRefusal) and code in str(result) for result in results[quota:])


async def test_a_shortage_tries_the_next_type_and_an_outage_is_no_refusal(cloud, describe):
    provider = open_provider(describe(cloud.config(instance_types=["c5.large", "c6i.large"])), "here")
    with Stubber(provider._client) as stub:
        for code in ("InsufficientInstanceCapacity", "InsufficientInstanceCapacity", "Unavailable"):
            stub.add_client_error("run_instances", code, http_status_code=500)
        with pytest.raises(QueueRefusal, match=r"c5\.large.*c6i\.large"):
            await provider.submit(PilotRequest(id="p", nodes=1))
        with pytest.raises(QueueError) as raised:
            await provider.submit(PilotRequest(id="p", nodes=1))
        assert not isinstance(raised.value, QueueRefusal)


async def test_a_reply_that_is_not_xml_is_an_outage_and_calls_take_none_of_the_agents_threads(cloud, describe):
    provider, threads = open_provider(describe(cloud.config()), "here"), []

    def garble(**_):
        threads.append(threading.current_thread().name)
        raise ResponseParserError("Unable to parse response: 503 Service Unavailable")

    provider._client.meta.events.register("before-call", garble)
    with pytest.raises(QueueError, match="503 Service Unavailable"):
        await provider.poll()
    assert [name[:3] for name in threads] == ["ec2"]


def test_workers_that_never_boot_stay_within_the_budget(cloud, describe, start_daemons, tmp_path):
    budget_slot_s, billed_slot_s = 240.0, 0.0
    home = describe(cloud.config(), orphan_s=8, budget_slot_hours=budget_slot_s / 3600)
    start_daemons(home)
    with Client(home.path) as client:
        (id,) = client.submit(halo_job(tmp_path / "input", ranks=4, run_s=1)[0])
        wait_until(cloud.running)
        give_up_s = (then_s := time.monotonic()) + 150
        while (workers := cloud.running()) or "budget" not in (client.status(id).reason or ""):
            assert then_s < give_up_s, client.status(id).reason
            time.sleep(0.1)
            then_s, before_s = time.monotonic(), then_s
            billed_slot_s += 2 * len(workers) * (then_s - before_s)
        assert 0 < billed_slot_s <= budget_slot_s


async def test_workers_of_one_call_each_learn_their_own_pilot(cloud, describe):
    provider = open_provider(home := describe(cloud.config()), "here")
    await submit_all(provider, ids := ["p7", "p3"])
    await provider.poll()
    told = {}
    for instance in cloud.running():
        token = cloud.boot_script(instance["InstanceId"]).split("--token ")[1].split()[0]
        with socket.create_server((instance["PrivateIpAddress"], cloud.config().handover_port)) as server:
            given = server, home.authority, cloud.directory / "credential", token, 120
            told[instance["AmiLaunchIndex"]] = await asyncio.to_thread(handover.take, *given)
    assert told == dict(enumerate(ids))


def test_a_pool_that_grants_part_of_a_gang_is_used_with_another_site(cloud, start_daemons, tmp_path, monkeypatch):
    launch, one_by_one = InstanceBackend.run_instances, threading.Lock()

    def at_most_one(backend, image, count, *arguments, **options):
        with one_by_one:  # the mock serves each request in a thread
            if count > 1 or any(instance.state == "running" for instance in backend.all_instances()):
                raise EC2ClientError("InsufficientInstanceCapacity", "there is none")
            return launch(backend, image, count, *arguments, **options)

    monkeypatch.setattr(InstanceBackend, "run_instances", at_most_one)
    timing = Timing(lease_s=4, patience_s=5, idle_pilot_s=5, orphan_s=60)
    home = describe_local(tmp_path / "h", ["pool", "cluster"], slots_per_node=2, gateways=1, timing=timing)
    pool = home.deployment.sites["pool"]
    pool.provider, pool.node_limit = cloud.config(), 4
    for daemon in (*pool.agents, *pool.stores, *pool.gateways):  # a worker has a home of its own
        daemon.address = daemon.address.replace("unix:", f"unix:{home.path}/")
    pool.gateways[0].public = pool.gateways[0].address
    home.save(home.deployment)
    start_daemons(home)
    job, expected = halo_job(tmp_path / "input", ranks=4, run_s=1)
    with Client(home.path) as client:
        (id,) = client.submit(job)
        wait_until(lambda: cloud.boot_new() or client.status(id).state == "completed", 200)
        assert client.status(id).incarnations[-1].sites == {"pool": 2, "cluster": 2}
        assert b"".join(client.logs(id)) == expected
    wait_until(lambda: not cloud.running())


@pytest.mark.parametrize(
    "fault", ["ends at once", "InsufficientVolumeCapacity", "InternalError", "InvalidSubnetID.NotFound"]
)
async def test_a_zone_that_fails_is_left_for_a_while(cloud, describe, monkeypatch, fault):
    provider = open_provider(describe(cloud.config(subnets=[cloud.subnet, other := second_subnet(cloud)])), "here")
    calls = watch_launches(
        provider, lambda call: call["SubnetId"] == cloud.subnet and fault != "ends at once" and fault
    )

    async def first_choice(id):
        calls.clear()
        with contextlib.suppress(QueueError):
            await provider.submit(PilotRequest(id=id, nodes=1))
        return calls[0]["SubnetId"]

    assert await first_choice("p1") == cloud.subnet
    if fault == "ends at once":
        cloud.ec2.terminate_instances(InstanceIds=[instance["InstanceId"] for instance in cloud.running()])
        assert [listed.state for listed in await provider.poll()] == ["ended"]
    assert [await first_choice("p2"), await first_choice("p3")] == [other, other]
    monkeypatch.setattr(ec2_launches, "_FAILURE_LASTS_S", 0.0)
    assert await first_choice("p4") == cloud.subnet


async def test_renewed_keys_are_used_by_the_provider_and_the_store(cloud, describe, tmp_path, monkeypatch):
    def renew(name):
        (tmp_path / "keys").write_text(f"[default]\naws_access_key_id = {name}\naws_secret_access_key = made-up\n")

    def signer(client):
        return client._request_signer._credentials.access_key

    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
    renew("monday")
    provider = open_provider(describe(cloud.config()), "here")
    blobs = S3Blobs("s3://pool/towline", cloud.endpoint_url, "store-a-0")
    assert (signer(provider._client), signer(blobs._s3)) == ("monday", "monday")
    (tmp_path / "keys").write_text("[defa")
    with pytest.raises(QueueError):
        await provider.poll()
    renew("tuesday")
    assert await provider.poll() == []
    assert (signer(provider._client), signer(blobs._s3)) == ("tuesday", "tuesday")
