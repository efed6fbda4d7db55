"""A store server's side of `--dataset`, and the settings."""

import asyncio
import errno
import math
import os
import random
import shutil
import threading
from types import SimpleNamespace

import pytest

from tests.support.stores import Stores
from towline.client.datasets import dataset_uses, survey_dataset
from towline.coordinator.recounting import recount
from towline.coordinator.state.chains.recounts import Recounted
from towline.coordinator.state.instructions import RecountDataset
from towline.embedded import describe_local
from towline.host import change_times
from towline.host.home import Home
from towline.host.tasks import Tasks, cancel_all
from towline.protocol.base import Refusal
from towline.protocol.datasets import ReadDataset, Survey, SurveyDataset
from towline.protocol.deployment import Timing
from towline.protocol.jobs import DatasetUse
from towline.protocol.store import Hold
from towline.store.api import StoreError, digest_of
from towline.store.client import StoreClient
from towline.store.datasets.addresses import ONLY_PIECE, Address
from towline.store.datasets.listing import encode_listing
from towline.store.datasets.reading import ask_site
from towline.store.manifest import load_manifest
from towline.store.server import site_files
from towline.store.server.datasets.cache import PieceCache
from towline.store.server.datasets.hashes import KnownHashes
from towline.store.server.datasets.pieces import Pieces
from towline.store.server.datasets.places import Places
from towline.store.server.datasets.service import DatasetService
from towline.store.server.datasets.survey import Surveyor


@pytest.fixture
def data(tmp_path):
    (top := tmp_path / "era").mkdir()
    (top / "winds").write_bytes(b"westerly")
    return top


async def survey(data):
    """As by a server that has just started. Gives the bytes that it read, and each name's content."""
    with site_files.closing(os.open(data, os.O_PATH)) as at:
        surveyor = Surveyor(bytes(data), at, KnownHashes(data.with_name("hashes")), progress := Survey())
        names = await surveyor.run(asyncio.Semaphore(2))
    return progress.hashed_bytes, {each.path: each.content for each in names}


async def test_only_what_has_changed_is_read_again_even_if_its_size_and_time_are_the_same(data, monkeypatch):
    monkeypatch.setattr(change_times, "keeps_change_times", lambda _: True)
    monkeypatch.setattr(change_times, "SETTLED_S", math.inf)
    (data / "rain").write_bytes(random.randbytes(5_000_000))
    assert [(await survey(data))[0] for _ in range(2)] == [5_000_008] * 2
    monkeypatch.setattr(change_times, "SETTLED_S", -1)
    (_, first), before = await survey(data), (data / "winds").stat()
    assert await survey(data) == (0, first)
    while (data / "winds").stat().st_ctime_ns == before.st_ctime_ns:
        (data / "winds").write_bytes(b"easterly"), os.utime(data / "winds", ns=(0, before.st_mtime_ns))
    assert await survey(data) == (8, second := first | {b"/winds": bytes.fromhex(digest_of(b"easterly"))})
    saved = (hashes := data.with_name("hashes")).read_bytes()
    hashes.write_bytes(saved[:-1] + bytes([saved[-1] ^ 1]))
    assert (await survey(data))[1] == second and await survey(data) == (0, second)


async def test_links_get_texts_that_hold_at_any_site_and_none_leads_out(data):
    (data / "d").mkdir(), os.mkfifo(data / "pipe"), (data / ".netrc").touch()
    texts = {"plain": "../winds", "absolute": data / "winds", "round": "../../era/winds", "out": "../.."}
    for name, text in texts.items():
        (data / "d" / name).symlink_to(text)
    _, found = await survey(data)
    assert found[b"/d/plain"] == found[b"/d/absolute"] == found[b"/d/round"] == b"../winds"
    assert b"outside" in found[b"/d/out"] and b"pipe" in found[b"/pipe"] and b"keys" in found[b"/.netrc"]


def test_the_cache_gives_way_to_the_store_and_serves_nothing_damaged(tmp_path):
    room, pieces = [8 * 4096], [random.randbytes(4096) for _ in range(6)]
    cache = PieceCache(tmp_path, lambda: room[0])
    for piece in pieces:
        cache.put(digest_of(piece), piece), cache.get(digest_of(pieces[0]))
    assert [cache.get(digest_of(piece)) for piece in pieces] == [pieces[0], None, None, *pieces[3:]]
    next(tmp_path.glob(f"*/{digest_of(pieces[5])}")).write_bytes(pieces[1])
    assert cache.get(digest_of(pieces[5])) is None
    room[0], cache = 2 * 4096, PieceCache(tmp_path, lambda: room[0])
    cache.load(), cache.make_room()
    assert len(list(tmp_path.glob("*/*"))) == 1


async def test_a_file_system_that_hangs_is_out_of_reach_until_it_answers(data, tmp_path, monkeypatch):
    home, freed, read_piece = describe_local(tmp_path / "home", "a"), threading.Event(), site_files.read_piece
    home.deployment.datasets = {"era": {"a": str(data)}}
    home.save(home.deployment)
    deployment = SimpleNamespace(timing=SimpleNamespace(lease_s=0.05))
    fleet = SimpleNamespace(
        background=Tasks(), network=SimpleNamespace(deployment=deployment, identity=SimpleNamespace(site="a"))
    )
    pieces = Pieces(fleet, Places(home, "a"), PieceCache(tmp_path / "cache", lambda: 0))
    monkeypatch.setattr(site_files, "read_piece", lambda *where: freed.wait() and read_piece(*where))

    async def outcome(path=b"/winds"):
        request = ReadDataset(name="era", path=path, number=0, digest=digest_of(b"westerly"), only_there=True)
        try:
            return await pieces.read(request)
        except StoreError as error:
            return error.code

    outcomes = [await outcome(), await outcome()]
    deployment.timing = Timing()
    freed.set()
    while (last := await outcome()) == "unreachable":
        await asyncio.sleep(0.01)
    assert [*outcomes, last, await outcome(b"/../era/winds")] == ["unreachable"] * 2 + [b"westerly", "invalid"]


async def test_a_site_that_is_down_is_waited_for_and_never_taken_to_lack_a_file(data, tmp_path):
    (empty := tmp_path / "purged").mkdir()
    stores = Stores(tmp_path / "home", servers=1, lease_s=2.0)
    deployment, address = stores.home.deployment, str(Address("era", digest_of(b"westerly"), ONLY_PIECE, b"/winds"))
    deployment.datasets = {"era": {"a": str(empty), "b": str(data)}}
    async with stores:
        stores.kill("b", 0)
        with pytest.raises(Refusal, match="cannot be checked just now"):
            await survey_dataset(client := stores.client("a"), deployment, "era", None)
        with pytest.raises(StoreError) as raised:
            await client.reader().get(address)
        assert raised.value.code == "unreachable"


@pytest.mark.parametrize("make", [lambda _: None, os.mkdir, os.mkfifo], ids=["missing", "empty", "no folder"])
async def test_a_site_whose_folder_seems_unmounted_is_out_of_reach_and_not_empty(data, tmp_path, make):
    make(bare := tmp_path / "mount")
    stores = Stores(tmp_path / "home", "abc", servers=1, lease_s=2.0)
    deployment, paths = stores.home.deployment, {"a": str(bare), "b": str(data)}
    deployment.datasets = {"era": paths, "thrice": paths | {"c": str(data)}}
    async with stores:
        with pytest.raises(Refusal, match=r"mount at a .* take a out of \[datasets.era\]"):
            await survey_dataset(stores.client("a"), deployment, "era", None)
        assert list((await survey_dataset(stores.client("a"), deployment, "thrice", None)).out_of_reach) == ["a"]


async def test_a_server_that_lacks_the_mount_leaves_the_read_to_the_next():
    async def lack(_):
        raise StoreError("its folder is missing", "unreachable")

    async def give(request):
        return {request.digest: b"westerly"}

    up = {"promptly": lambda answer, _: answer, "is_suspect": lambda: False}
    fleet = SimpleNamespace(ranked=lambda *_: [SimpleNamespace(fetch=each, **up) for each in (lack, give)])
    assert await ask_site(fleet, "a", SimpleNamespace(digest="winds")) == b"westerly"


@pytest.mark.parametrize(
    ("loss", "most_bytes", "doubt"),
    [("file", 8, ""), ("file", 7, "cannot spare"), ("mount", 8, "at b could not be checked"), ("nothing", 8, "")],
)
async def test_a_recount_stores_only_what_is_known_to_lack_a_copy_and_fits(data, tmp_path, loss, most_bytes, doubt):
    (data / "rain").write_bytes(b"none"), shutil.copytree(data, other := tmp_path / "other")
    stores = Stores(tmp_path / "home", "abc", servers=1, lease_s=1.0)
    stores.home.deployment.datasets = {"era": {"a": str(data), "b": str(other)}}
    async with stores:
        client = stores.closing(StoreClient(stores.network("coordinator", "a")))
        dataset = await survey_dataset(client, stores.home.deployment, "era", None)
        writer = client.writer("a", Hold.of_upload("list"))
        root = await writer.put_manifest(encode_listing(dataset.names))
        await writer.sync()
        (data / "new").write_bytes(b"of a later version")
        shutil.rmtree(other) if loss == "mount" else (other / "winds").unlink() if loss == "file" else None
        use = DatasetUse(name="era", paths=[], root=root, content_id=dataset.content_id)
        order = RecountDataset(1, "recount", use, ["a"], ["a", "b"], most_bytes)  # c is down, and holds none of it
        result = await recount(client, order, 2, 60)
        assert doubt in result.doubt and bool(doubt) == bool(result.doubt)
        assert bool(result.manifest) == (loss == "file" and not doubt)
        if result.manifest:
            order.use.root = result.manifest.root
            assert (await load_manifest(client.reader().get, order.use.root)).chunks == [digest_of(b"westerly")]
            assert await recount(client, order, 2, 60) == Recounted()


async def test_a_recount_reads_only_the_jobs_files_and_waits_for_no_other_survey(data, tmp_path):
    """Site b gets terabytes more, which a user's survey is hashing, and names that cannot be used."""
    shutil.copytree(data, other := tmp_path / "other")
    stores, begun = Stores(tmp_path / "home", "ab", servers=1), asyncio.Event()
    stores.home.deployment.datasets = {"era": {"a": str(data), "b": str(other)}}
    async with stores, asyncio.timeout(120):
        client = stores.closing(StoreClient(stores.network("coordinator", "a")))
        dataset = await survey_dataset(client, stores.home.deployment, "era", None)
        writer = client.writer("a", Hold.of_upload("list"))
        root = await writer.put_manifest(encode_listing(dataset.names))
        await writer.sync()
        use = DatasetUse(name="era", paths=[], root=root, content_id=dataset.content_id)
        order = RecountDataset(1, "recount", use, ["a"], ["a", "b"], 100)
        for month in range(12):
            (other / str(month)).touch(), os.truncate(other / str(month), 500 << 30)
        users = asyncio.create_task(client.survey_dataset("b", "era", lambda _: begun.set(), hashes=True))
        await begun.wait(), await cancel_all([users])
        (other / "closed").write_bytes(b"x"), (other / "closed").chmod(0), os.mkfifo(other / "pipe")
        (other / "winds").write_bytes(b"westerly")  # so it must be hashed again
        assert await recount(client, order, 2, 60) == Recounted()
        assert (await recount(client, order, 2, 0)).doubt
        for lose in (lambda path: os.truncate(path, 500 << 30)), os.unlink:
            lose(other / "winds")
            result = await recount(client, order, 2, 60)
            assert result.manifest and not result.doubt


def service_for(tmp_path, lease_s=60.0, **paths):
    home = describe_local(tmp_path / "home", "a")
    home.deployment.datasets = {name: {"a": str(path)} for name, path in paths.items()}
    home.save(home.deployment)
    deployment = SimpleNamespace(timing=SimpleNamespace(lease_s=lease_s), datasets={})
    network = SimpleNamespace(deployment=deployment, identity=SimpleNamespace(site="a"), home=home)
    fleet, room = SimpleNamespace(background=Tasks(), network=network), SimpleNamespace(unused_quota_bytes=lambda: 0)
    return DatasetService(fleet, tmp_path / "store", room), deployment.timing


async def test_a_read_takes_an_empty_mount_point_for_a_site_out_of_reach(data, tmp_path):
    service, _ = service_for(tmp_path, era=data)
    request = ReadDataset(name="era", path=b"/winds", number=0, digest=digest_of(b"westerly"), only_there=True)
    for away, code in ((data / "renamed", "moved"), (tmp_path / "away", "unreachable")):
        (data / "winds").rename(away)
        with pytest.raises(StoreError) as caught:
            await service._pieces.read(request)
        assert caught.value.code == code
        away.rename(data / "winds")
    assert await service._pieces.read(request) == b"westerly"


async def outcome_of_survey(service, name):
    request = SurveyDataset(name=name, ticket=random.randbytes(8).hex())
    try:
        while not (await service.answer(request)).list_id:
            pass
    except StoreError as error:
        return f"{error.code}: {error}"
    return "listed"


@pytest.mark.parametrize("number", [errno.EIO, errno.ESTALE, errno.EACCES])
async def test_a_folder_below_the_top_that_cannot_be_listed_puts_the_site_out_of_reach(
    data, tmp_path, monkeypatch, number
):
    def open_directory(at, path):
        if path == b"/1990":
            raise OSError(number, "Broken")
        return site_files.open_directory(at, path)

    (data / "1990").mkdir()
    monkeypatch.setattr("towline.store.server.datasets.survey.open_directory", open_directory)
    service, _ = service_for(tmp_path, era=data)
    assert await outcome_of_survey(service, "era") == f"unreachable: {data}/1990 at a cannot be listed: Broken"


@pytest.mark.parametrize("call", ["names_in", "read_piece"])
async def test_a_survey_that_hangs_names_its_place_and_holds_up_no_other(data, tmp_path, monkeypatch, call):
    def hanging(fd, *rest):
        if os.readlink(f"/proc/self/fd/{fd}").startswith(str(data)):
            stuck.set(), freed.wait()
        return getattr(site_files, call)(fd, *rest)

    stuck, freed = threading.Event(), threading.Event()
    monkeypatch.setattr(f"towline.store.server.datasets.survey.{call}", hanging)
    monkeypatch.setattr("towline.store.server.datasets.service._HASHING_THREADS", 1)
    service, timing = service_for(tmp_path, 0.2, era=data, other=shutil.copytree(data, tmp_path / "other"))
    try:
        async with asyncio.timeout(60):
            while not stuck.is_set():
                assert "the dataset era at a does not answer" in await outcome_of_survey(service, "era")
            timing.lease_s = 60.0
            assert await outcome_of_survey(service, "other") == "listed"
            freed.set()
            while await outcome_of_survey(service, "era") != "listed":
                await asyncio.sleep(0.01)
    finally:
        freed.set()


async def test_a_name_counts_at_each_path(data, tmp_path, monkeypatch):
    stores = Stores(tmp_path / "home", servers=1)
    stores.home.deployment.datasets = {"era": {"a": str(data), "b": str(tmp_path / "elsewhere")}}
    shutil.copytree(data, tmp_path / "elsewhere")
    monkeypatch.setattr("towline.client.datasets.MAX_ENTRIES", 3)
    async with stores:
        with pytest.raises(Refusal, match="2 names at each of 2 paths"):
            await survey_dataset(stores.client("a"), stores.home.deployment, "era", None)


@pytest.mark.parametrize(
    ("table", "problem"),
    [
        ("[datasets.era]", "give a path for each site"),
        ('[datasets.era]\npath = "/data"', "each key is a site, and there is none called 'path'"),
        ('[datasets.era]\na = "~/data"', "absolute path"),
        ('[datasets.era]\na = "/"', "absolute path"),
        ('[datasets.era]\na = ["/data"]', "datasets"),
        ('[datasets."e:a"]\na = "/data"', "for the name"),
        ('[datasets.era]\na = "/data/era"\n[datasets.all]\na = "/data"', "one lies in the other"),
    ],
)
def test_bad_settings_are_explained(tmp_path, table, problem):
    with open(describe_local(tmp_path, "a").file, "a") as file:
        file.write(f"\n{table}\n")
    with pytest.raises(Refusal, match=problem):
        dataset_uses(["era", "all"], Home(tmp_path).deployment, "")


@pytest.mark.parametrize("target", ["other/.ssh", "account", "account/notes", "home/credentials/old", "home/logs"])
async def test_a_link_in_the_place_of_a_dataset_leads_to_nothing_private(data, tmp_path, monkeypatch, target):
    monkeypatch.setenv("HOME", str(tmp_path / "account"))
    link, own = tmp_path / "link", shutil.copytree(data, tmp_path / "account/era")
    service, _ = service_for(tmp_path, era=link, own=own)
    link.symlink_to(shutil.copytree(data, tmp_path / target, dirs_exist_ok=True))
    assert (await outcome_of_survey(service, "era")).startswith("denied: the dataset era cannot be")
    link.unlink(), link.symlink_to(data)
    assert [await outcome_of_survey(service, name) for name in ("era", "own")] == ["listed"] * 2
