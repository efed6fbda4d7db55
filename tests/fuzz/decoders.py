"""Every decoder that we wrote, with valid inputs to start from and the only errors that it may raise."""

import asyncio
import contextlib
import functools
import os
import shutil
import socket
import struct
import tempfile
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import msgspec

from tests.support.agent_rig import RUN, Rig, launch_of
from tests.support.lab import trace
from towline.batch import units
from towline.batch.arrays import parse_members
from towline.chains.tree_join import Join, Output
from towline.client import table
from towline.client.fetching.view import View
from towline.client.job import Job
from towline.coordinator.control import checksum, lineage
from towline.coordinator.control.etcd import client as etcd
from towline.coordinator.control.etcd.salvage import ReplicaDisk, Salvage
from towline.coordinator.state import records
from towline.coordinator.state.job_states import Starting
from towline.coordinator.state.tables import Tables
from towline.embedded import describe_local
from towline.host import elf
from towline.host.home import Home
from towline.net import credentials, handshake, revocation
from towline.net.channel import Channel
from towline.net.link import TAG_BYTES, Cipher, Link
from towline.pilot.contracts import CannotCut
from towline.pilot.fabric import in_flight, spawn_request
from towline.pilot.fabric.router import node_file, packets, wire
from towline.pilot.files.cuts import former_parts
from towline.pilot.files.errors import Unseen
from towline.pilot.files.replica import file_table
from towline.pilot.files.requests import requests as file_requests
from towline.pilot.files.requests.content_requests import ContentRequests
from towline.pilot.files.requests.outside_requests import OutsideRequests
from towline.pilot.files.requests.turn_requests import TurnRequests
from towline.pilot.files.tracing import unobserved
from towline.pilot.image import capture, packing
from towline.pilot.image import records as images
from towline.pilot.process import layout
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.proxy.uplink import Uplink
from towline.programs import glibc
from towline.protocol import api, pilot, providers, site
from towline.protocol import store as requests
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.scheduler import ExperienceError
from towline.scheduler.core import Scheduler
from towline.sim.trace import TraceError, parse_trace
from towline.site import saved_state
from towline.site.pilot import Pilot
from towline.site.providers import command, pbs, slurm
from towline.site.providers.base import QueueError, Site
from towline.store import manifest, tree
from towline.store import wire as store_wire
from towline.store.api import StoreError
from towline.store.paged.names import ROOT, TOPS, WORK
from towline.store.paged.records import encode_page, records_of
from towline.store.paged.tree import PagedTree, Pages, StoredPage, flatten
from towline.store.tree_namespace import Namespace

encode = msgspec.msgpack.encode
DIGEST = "ab" * 32
DECODERS = {}
_scratch = tempfile.TemporaryDirectory()
FILE = Path(_scratch.name) / "input"


@dataclass
class Decoder:
    read: Callable[[bytes], object]
    refusals: type | tuple
    examples: list[bytes]

    def takes(self, data):
        try:
            self.read(data)
        except self.refusals:
            return False
        return True


def decoder(make):
    DECODERS[make.__name__] = functools.cache(make)


def from_file(read):
    def write_and_read(data):
        FILE.write_bytes(data)
        return read(FILE)

    return write_and_read


def from_text(read):
    return lambda data: read(data.decode(errors="replace"))


@functools.cache
def home():
    return describe_local(FILE.with_name("home"), ["a", "b"])


@decoder
def channel_frames():
    """As a member of the deployment could send them: sealed rightly, around anything."""
    loop, key = asyncio.new_event_loop(), bytes(32)
    accepts = api.Request | site.SiteHello | site.SiteOrders | pilot.Join

    async def read(plain):
        near, far = socket.socketpair()
        taken, frame = [], bytearray(len(plain) + TAG_BYTES)
        channel = Channel(Link(near, Identity("user", "ann"), key, key), accepts, lambda _, got: taken.append(got))
        Cipher(key).seal_into(plain, frame)
        data = len(frame).to_bytes(4, "big") + frame[:8000]
        channel.get_buffer(0)[: len(data)] = data
        channel.buffer_updated(len(data))
        channel.close(), far.close()
        await asyncio.sleep(0), await asyncio.sleep(0)
        if not taken:
            raise ConnectionError

    launch = launch_of(RUN, ("p", 0))
    messages = [
        api.Submit(key="k", specs=[launch.spec], uploaded_to="a"),
        site.SiteOrders(term=1, orders=[launch]),
        pilot.Join(
            pilot="p", node=0, instance="i", info=site.NodeInfo(endpoint=launch.nodes[0].endpoint, slots=2), up_s=1
        ),
    ]
    examples = [encode(("call", 1, message)) for message in messages]
    return Decoder(lambda data: loop.run_until_complete(read(data)), ConnectionError, examples)


@decoder
def handshake_greeting():
    loop = asyncio.new_event_loop()

    def read(data):
        tls = handshake._Tls.__new__(handshake._Tls)
        tls._incoming, tls._tls = SimpleNamespace(pending=1), SimpleNamespace(read=lambda _: next(pieces, b""))
        pieces = iter([data])
        loop.run_until_complete(tls.read(handshake.Greeting))

    return Decoder(read, ConnectionError, [encode(handshake.Greeting(2, bytes(32), handshake.Request("relay"), 1))])


@decoder
def revocation_list():
    credentials.revoke(home(), [credentials.issue(home(), Identity("user", "ann"))])
    read = functools.partial(revocation.decode_list, authority=home().authority.read_bytes())
    return Decoder(read, ValueError, [revocation.list_file(home()).read_bytes()])


@decoder
def agent_memory():
    def read(data):
        found = saved_state.decode_saved_state(data, "file")
        return [Pilot.recall(known, found.cpus, 0.0).news(0.0) for known in found.pilots]

    (rig := Rig()).run_pilot("p", nodes=2)
    return Decoder(read, Refusal, [saved_state.encode_saved_state(rig.disk)])


@decoder
def coordinator_records():
    launch, keys = launch_of(RUN, ("p", 0)), ["meta", "job/1", "spec/1"]
    run = records.IncarnationRecord(id=RUN, nodes=launch.nodes, placed_at=0.0)
    job = records.Job(id="1", user="u", submitted_at=0, submission="", state=Starting(), incarnation=run)
    rows = [records.Meta(), job, launch.spec]

    def read(data):
        return Tables({keys[sum(data[:1]) % len(keys)]: data[1:]})

    return Decoder(read, Refusal, [bytes([at]) + encode(row) for at, row in enumerate(rows)])


@decoder
def coordinator_lineage():
    example = encode(lineage.Lineage(1, 2).with_checksum(checksum.RunningChecksum({})))
    return Decoder(lambda data: lineage.check_records({lineage.LINEAGE_KEY: data}), checksum.Damaged, [example])


@decoder
def etcd_head():
    return Decoder(etcd._decode_head, (Refusal, etcd.EtcdError), [etcd._encode_head(etcd.Position(1, 2, "token"))])


@decoder
def etcd_salvage():
    disk, loop = ReplicaDisk(FILE.parent), asyncio.new_event_loop()
    disk._save(Salvage(etcd.Position(1), {"key": b"value"}))
    example = (file := FILE.with_name("salvage")).read_bytes()

    def read(data):
        file.write_bytes(data)
        if not loop.run_until_complete(disk._read_out())[1]:
            raise Refusal("unreadable")

    return Decoder(read, Refusal, [example])


@decoder
def scheduler_experience():
    def fresh():
        return Scheduler(home().deployment.sites, [], home().deployment.timing)

    return Decoder(lambda data: fresh().recall(0.0, data), ExperienceError, [fresh().experience(0.0)])


@decoder
def traces():
    faults = [{"kind": "link_cut", "at_s": 1, "duration_s": 2, "from": "kestrel", "to": "pool"}]
    return Decoder(lambda data: parse_trace(data, "file"), TraceError, [msgspec.json.encode(trace(faults=faults))])


@decoder
def deployment_file():
    def read(file):
        (other := Home(file.parent)).file = file
        return other.deployment

    return Decoder(from_file(read), Refusal, [home().file.read_bytes()])


@decoder
def deployment_for_proxies():
    def read(data):
        network = SimpleNamespace(deployment=home().deployment, home=SimpleNamespace(other_homes=set()))
        Uplink(network, None)._hear(None, pilot.Redeploy(deployment=data))
        if data != example and network.deployment is home().deployment:
            raise Refusal("passed over")

    example = msgspec.json.encode(home().deployment)
    return Decoder(read, Refusal, [example])


@decoder
def job_file():
    example = b'command = "./model {wind}"\nranks = 4\ntime = "1h30m"\narray = "1-3"\n[env]\nA = "b"\n'
    return Decoder(from_file(Job.load), Refusal, [example])


@decoder
def parameter_table():
    return Decoder(
        from_file(table.read_parameters), Refusal, [b'member,wind\n7,"1, 5"\n', b"\xef\xbb\xbfa;b\r\n1;2\r\n"]
    )


@decoder
def durations_sizes_members():
    parsers = [from_text(each) for each in (units.parse_duration, units.parse_size, parse_members)]
    examples = [b"\x001h30m", b"\x001-06:00:00", b"\x011.5GiB", b"\x021,5,9-30:7"]
    return Decoder(lambda data: parsers[sum(data[:1]) % 3](data[1:]), ValueError, examples)


@decoder
def queue_listings():
    here = Site(home(), "a")
    here.__dict__["name_prefix"] = "t-"
    parsers = [
        slurm.SlurmProvider(here, providers.SlurmConfig()).parse,
        pbs.PbsProvider(here, providers.PbsConfig()).parse,
        command.CommandProvider(here, providers.CommandConfig(submit="", list="", cancel="")).parse,
    ]
    job = b'{"Job_Name": "t-p", "job_state": "R", "Resource_List": {"nodect": 8, "walltime": "01:00:00"}}'
    examples = [b"\x00t-p|RUNNING|8|1-02:03:04|None\n", b'\x01{"Jobs": {"1.a": %s}}' % job, b"\x02t-p running 8 60\n"]

    def read(data):
        assert all(each.nodes > 0 for each in from_text(parsers[sum(data[:1]) % 3])(data[1:]))

    return Decoder(read, (QueueError, msgspec.DecodeError, RecursionError), examples)


@decoder
def manifests():
    def read(data):
        stored = manifest._decode(data)
        return [manifest.unpack_digests(packed) for packed in (stored.chunks, stored.manifests, stored.pieces)]

    return Decoder(read, StoreError, [encode(manifest._Stored(manifest.MANIFEST_VERSION, b"x", bytes(64), bytes(32)))])


def _entries(top):
    file = tree.File(top + b"/f", size_bytes=4, extents=[tree.Extent(0, 4, DIGEST)])
    return [tree.Directory(top), file, tree.Symlink(top + b"/s", b"../.."), tree.HardLink(top + b"/h", file.path)]


@decoder
def trees_with_the_submitters_paths():
    """Whatever is accepted can be looked into, joined and fetched, and nothing but a target lies outside."""

    def read(data):
        found = tree.decode_tree(data)
        with contextlib.suppress(Refusal):
            Join(found).add("job 1", Output(Namespace(found), found), "*", "taken")
        assert all(path.startswith(b"/out/") for path in View(found, found, b"/out").for_copy(()))

    paths = tree.SubmitterPaths(b"/run", b"/logical", targets=[b"/t"], links_on_the_way=[b"/logical"])
    entries = [tree.Symlink(b"l", b"../t"), *_entries(b"d"), *_entries(b"/t"), tree.Symlink(b"/logical", b"run")]
    return Decoder(read, StoreError, [tree.encode_tree(tree.Tree(entries, paths, [2], [-1] * len(entries), [2]))])


@decoder
def directory_trees():
    def read(data):
        for entry in tree.decode_tree(data).inside:
            assert not os.path.isabs(entry.path) and b".." not in entry.path.split(b"/")

    return Decoder(read, StoreError, [tree.encode_tree(tree.Tree(_entries(b"d")))])


@decoder
def saved_files():
    tops = [tree.Directory(name) for name in TOPS.values()]
    entries, ids = tops + _entries(b"work")[1:], [*TOPS, 10, 11, 10]
    part = former_parts.FormerPart(4, b"print", 4, {10: [tree.Extent(0, 4, DIGEST)]}, entries, ids)
    return Decoder(lambda data: former_parts.combine([data]), StoreError, [encode(part)])


@decoder
def pages_of_files():
    """The page is damaged before it is compressed, since zlib's checksum would stop almost any later damage."""
    work, *files = records_of(zip([WORK, 10, 11, 10], _entries(b"work"), strict=True), ROOT).values()

    def read(data):
        pages = ([StoredPage("", payload, 0, 0)] for payload in (encode_page([work]), zlib.compress(data)))
        paged = PagedTree(tree.TREE_VERSION, *pages)
        return tree.check_whole_tree(flatten(paged, Pages(paged, {}).listing()))

    return Decoder(read, StoreError, [encode(files)])


@decoder
def store_requests():
    claim = requests.Claim(digests=[DIGEST], hold=requests.Hold("1", 1, 1))
    return Decoder(lambda data: store_wire.decode(data, requests.Request), StoreError, [encode(claim)])


@decoder
def process_images():
    image = images.RankImage(
        version=images.IMAGE_VERSION, cpu_flags=["avx"], restores=1, rank_parent_pid=2, exit_status=0, unnamed=[["ab"]]
    )
    return Decoder(lambda data: images.decode(data, images.RankImage), images.CannotRestore, [encode(image)])


@decoder
def packed_pages():
    def read(data):
        assert len(packing.unpack(data, 4096)) == 4096

    return Decoder(read, images.CannotRestore, [b"\xc0" + bytes(63) + b"x" * 16])


@decoder
def router_frames():
    def read(data):
        near, far = socket.socketpair()
        with near, far:
            far.sendall(data), far.shutdown(socket.SHUT_WR)
            frames = wire.Wire(near, None).read()
            assert sum(len(body) for frame in frames for *_, body in packets.records_in(frame)) <= len(data)

    record = packets.ADDRESS.pack(1, 2, 3) + b"abc"
    return Decoder(read, (ConnectionError, ValueError), [2 * (struct.pack("<I", 2 * len(record)) + 2 * record)])


@decoder
def spawn_requests():
    example = (
        b"mcmd=spawn\nnprocs=2\nexecname=./a\ntotspawns=1\nspawnssofar=1\nargcnt=1\narg1=x\npreput_num=1\n"
        b"preput_key_0=PARENT_ROOT_PORT_NAME\npreput_val_0=tag\ninfo_num=1\ninfo_key_0=wdir\ninfo_val_0=a\nendcmd\n"
    )
    return Decoder(spawn_request.parse, spawn_request.CannotSpawn, [example])


@decoder
def elf_programs():
    """Only the headers are varied."""
    program = Path(shutil.which("true")).read_bytes()

    def read(data):
        FILE.write_bytes(data[:1000].ljust(1000, b"\0") + program[1000:])
        unobserved.reads_by_itself(bytes(FILE))
        return elf._read.__wrapped__(FILE, (0, 0, 0))

    return Decoder(read, ValueError, [program[:1000]])


@decoder
def locale_archive():
    example = struct.pack("<8xI4xI3I", 20, 1, 0, 32, 36) + b"de\0\0" + bytes(4 + 8 * 13)

    def read(data):
        FILE.with_name("locale-archive").write_bytes(data)
        return glibc.locale_files.__wrapped__("de", (FILE.parent,))

    return Decoder(read, Refusal, [example])


@decoder
def shared_rings():
    """A rank's stray write may put anything there. Reading must end, and stay inside the ring."""

    def read(data):
        memory = memoryview(bytearray(data[:1024].ljust(1024, b"\0")))
        found = list(node_file.Ring(memory, memoryview(bytearray(256)).cast("Q"), 7).records(consume=True))
        assert len(found) <= 16 and all(len(body) <= 1024 for _, body in found)
        if len(found) < 3:
            raise LookupError

    ring = node_file.Ring(memory := memoryview(bytearray(1024)), memoryview(bytearray(256)).cast("Q"), 7)
    for size in (1, 20, 3):
        ring.write(1, memoryview(bytes(size)))
    return Decoder(read, LookupError, [bytes(memory[:160])])


@decoder
def file_log():
    log = file_table.FileTable(FILE.with_name("board"), Path("/work"), 1, alone=True)

    def read(data):
        log._memory[file_table._LOG_AT : file_table._LOG_AT + len(data)] = data
        log.header.log_tail, log.header.log_head = 0, len(data)
        assert sum(len(record[-2] + record[-1]) for record in log.take_records()) <= len(data)

    return Decoder(read, struct.error, [2 * (file_table._RECORD.pack(1, 2, 1, 9, 0, 4, 0, 3) + b"abc")])


@decoder
def rank_reports():
    """The input is the report's numbers and its table of ranges. The bitmap between them has no structure."""

    def read(data):
        near, far = socket.socketpair()
        with near, far:
            far.sendall(bytes(8 + 32) + data[:64] + b"\x0f" * 8192 + data[64:]), far.shutdown(socket.SHUT_WR)
            list((report := capture.Report(RemoteProcess(near, 1))).read())
            assert len(report.excluded) * layout.RANGE.size <= len(data) - 64
            assert 1 << 20 not in report or report._channel == 1 << 20

    return Decoder(read, (ConnectionError, CannotCut), [struct.pack("12q", *range(7), 2, 1 << 30, 4096, 0, 0)])


class _Obliging(int):
    """Stands for every part that a file request is passed on to."""

    __getattr__ = __getitem__ = __call__ = __enter__ = __aenter__ = lambda self, *_, **__: self
    __exit__ = lambda *_: None  # noqa: E731
    __aexit__ = lambda *_: asyncio.sleep(0)  # noqa: E731
    __contains__ = lambda _, file_id: file_id < 100  # noqa: E731
    __iter__ = lambda self: iter((self, self))  # noqa: E731

    def __await__(self):
        return self
        yield


@decoder
def file_request():
    """Whatever is raised here gives the process EIO."""
    loop, part = asyncio.new_event_loop(), _Obliging()
    content = ContentRequests(*[part] * 10)
    content._unwatched = part
    handlers = {**content.handlers, **TurnRequests(*[part] * 4).handlers, **OutsideRequests(*[part] * 4).handlers}
    server = file_requests.Requests(part, part, part, part, handlers, part)
    server._socket.close()
    part.path = lambda _: b"name"

    def read(data):
        file_requests._ANSWER.pack(loop.run_until_complete(server._decide(data)))

    kinds = [kind for kind in file_requests.Kind if kind.name != "UNSEEN"]
    examples = [file_requests._REQUEST.pack(kind, 1, 0, 9, 1, 5) + b"/a\0b" for kind in kinds]
    return Decoder(read, (struct.error, ValueError, IndexError, Unseen), examples)


@decoder
def messages_in_flight():
    loop = asyncio.new_event_loop()
    receivers = [in_flight.Receiver(rank=0, phase=node_file.Phase.IN_MPI, chunks=[], spawned=1)]

    async def same(data):
        return data

    def read(data):
        loop.run_until_complete(in_flight.read([data], SimpleNamespace(get_manifest=same), [0]))

    example = encode(in_flight._Manifest(version=in_flight.VERSION, receivers=receivers))
    return Decoder(read, (ValueError, msgspec.DecodeError, RecursionError), [example])
