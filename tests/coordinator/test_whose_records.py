"""Records that are not this deployment's newest are never served, and never cost it a job."""

import asyncio
import contextlib
import copy
import functools
import shutil

import pytest
from msgspec.structs import replace

from tests.simulation.agents import SETTINGS, Agent
from tests.simulation.links import Network
from tests.support.scene import ADMIN, Scene
from tests.support.scheduling import only
from tests.support.stores import Stores
from towline.coordinator.__main__ import refuse_other_kind
from towline.coordinator.control.api import Deposed
from towline.coordinator.control.mirror import ask_claim
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.instructions import AnnounceHalt, Log
from towline.coordinator.state.records import Meta
from towline.coordinator.state.tables import META_KEY, encode, read_meta
from towline.net.credentials import issue, issue_all
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import AgentConfig
from towline.protocol.identity import Identity
from towline.protocol.site import REPLACED, SiteHello
from towline.protocol.store import Halt, RecordsId, Usage
from towline.site.acting import ActingAgent
from towline.site.saved_state import SavedState
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError
from towline.store.fleet import Fleet

LAYOUTS = pytest.mark.parametrize("replicas", [1, 3])


@functools.cache
def past(replicas):
    """A deployment, a backup of its records, and what its agents knew after a later job, which never started."""
    scene = Scene(replicas=replicas, mirrored=replicas == 1, queue_wait_s=1000.0)
    scene.submit()
    scene.wait(5)
    backup = {key: value for key, value in scene.control.records.items() if key != "~lineage"}
    scene.submit()
    scene.wait(5)
    return scene.deployment, backup, scene.agents["b"][0].saved[-1]


def lead(replicas, records):
    state = Coordinator(past(replicas)[0], 1, records, 0.0, 0.0, mirrored=replicas == 1)
    if replicas == 1:
        state.replicated(state.tables.meta.promised, state.tables.meta.revision)
    state.seal()
    return state


def greet(state, site, **knowledge):
    hello = SiteHello(pilots=[], incarnations=[], reports=[], highest_term=1, highest_epochs={}, heard_all=True)
    return state.hello(Identity("agent", "0", site), replace(hello, **knowledge))


def jobs(state):
    return [job.id for job in state.ask(ADMIN, api.GetJobs(ids=[]))]


@LAYOUTS
def test_a_backup_that_lacks_a_waiting_job_serves_nobody_before_or_after_the_agents_have_spoken(replicas):
    _, backup, agent = past(replicas)
    state = lead(replicas, backup)
    with pytest.raises(Refusal, match="waits to hear from b, c"):
        jobs(state)
    greet(state, "c")  # whose disk is empty
    with pytest.raises(Refusal, match="waits to hear from b whether"):
        jobs(state)
    state.tables.meta.promised = agent.highest_promise + 1  # as if a job had ended meanwhile
    with pytest.raises(Refusal, match="users were told of revision"):
        greet(state, "b", highest_promise=agent.highest_promise, records_id=agent.records_id)
    with pytest.raises(Refusal, match="accept-loss"):
        jobs(state)


@LAYOUTS
def test_a_silent_site_holds_users_up_for_one_lease_and_not_at_all_if_another_has_just_been_leased(replicas):
    deployment, backup, _ = past(replicas)
    assert jobs(lead(replicas, backup).at(deployment.timing.lease_s + 0.1)) == ["1"]
    greet(state := lead(replicas, backup), "b", was_leased=True)
    assert jobs(state) == ["1"]


@LAYOUTS
@pytest.mark.parametrize("witness", ["agent", "store", "store of the last release"])
def test_empty_records_halt_until_the_loss_is_accepted_and_then_take_the_deployments_id(replicas, witness):
    records_id = past(replicas)[2].records_id
    state = lead(replicas, {})
    if witness == "agent":
        with pytest.raises(Refusal):
            greet(state, "b", records_id=records_id)
    else:
        state.probed("b", Usage(foreign_id=records_id) if witness == "store" else Usage(highest_revision=50))
    state.at(1000.0).seal()
    with pytest.raises(Refusal, match="accept-loss"):
        state.keep("b")
    state.ask(ADMIN, api.AcceptLoss())
    assert read_meta(state.seal().changes).id == (records_id if witness in ("agent", "store") else "")


@LAYOUTS
def test_an_agent_or_a_store_of_another_deployment_is_refused_and_halts_nothing(replicas):
    state = lead(replicas, past(replicas)[1])
    with pytest.raises(Refusal, match="another deployment's state: give it an empty one"):
        greet(state, "c", records_id="other", highest_term=99, highest_promise=9999)
    state.probed("c", Usage(foreign_id="other", servers_up=1))
    greet(state, "b", was_leased=True)
    assert jobs(state) == ["1"]


def test_records_say_from_their_first_commit_that_the_first_version_cannot_keep_them():
    state = Coordinator(past(3)[0], 1, {META_KEY: encode(Meta(version=1))}, 0.0, 0.0)
    assert read_meta(state.seal().changes).version > 1


@LAYOUTS
def test_a_second_restore_of_one_backup_skips_what_the_first_has_used(replicas):
    _, backup, agent = past(replicas)
    term, metas = 1, []
    for _ in range(3):
        state = lead(replicas, backup)
        for site in "bc":
            with pytest.raises(Refusal, match=r"out of date.* and the stores. too before you start any of them"):
                greet(state, site, highest_promise=agent.highest_promise, highest_term=term)
        state.ask(ADMIN, api.AcceptLoss())
        metas.append(state.tables.meta)
        term = state.tables.meta.skipped_terms + 1
    assert [meta.next_job for meta in metas] == [1_000_002, 2_000_002, 3_000_002]
    assert all(len({getattr(meta, name) for meta in metas}) == 3 for name in ("skipped_epochs", "promised"))


def test_empty_records_skip_all_that_the_lost_ones_have_used_though_their_term_has_followed_those():
    state = Coordinator(past(3)[0], 1_000_003, {}, 0.0, 0.0)
    with pytest.raises(Refusal, match="out of date"):
        greet(state, "b", highest_promise=1_000_000_018, highest_term=1_000_002)
    state.ask(ADMIN, api.AcceptLoss())
    meta = state.tables.meta
    assert (meta.next_job, meta.skipped_epochs, meta.skipped_terms) == (2_000_001, 2_000_000, 2_000_003)
    assert meta.promised > 1_000_000_018


def test_an_agent_whose_address_is_not_listed_acts_only_while_no_listed_one_does():
    state = lead(3, past(3)[1])
    assert greet(state, "b", address="old-host:1").has_rival
    assert greet(state, "b", address="agent").has_rival
    with pytest.raises(Refusal, match="lists another agent for b than old-host:1"):
        greet(state, "b", address="old-host:1")
    state.agent_left("b")
    greet(state, "b", address="old-host:1")
    assert not greet(state, "c", address="agent").has_rival


def test_a_replaced_agent_that_wakes_stops_acting_and_harms_no_job():
    scene = Scene(compute="b")
    job = scene.submit(steps=400)
    scene.until_checkpoints(job, 1)
    old, listed = Agent(scene, "b", 0), scene.deployment.sites["b"]
    old_sites = scene.deployment.sites | {"b": replace(listed, agents=[AgentConfig(address="old", path="")])}
    ends = []

    async def wake():
        network = Network(scene, old.host, Identity("agent", "0", "b"))
        network.deployment = replace(scene.deployment, sites=old_sites)
        acting = ActingAgent(network, scene.queues["b"], SETTINGS, SavedState(), do_nothing, may_greet)
        ends.extend(await asyncio.gather(acting.failure, return_exceptions=True))
        acting.close()

    async def do_nothing(_):
        pass

    async def may_greet():
        return True

    old.host.start(wake)
    scene.settle()
    assert [error.code for error in ends] == [REPLACED] and scene.record(job).epoch == 1


def test_a_request_that_waits_for_a_witness_says_which_and_how_to_end_the_wait():
    scene = Scene("ab", compute="b", mirrored=True)
    scene.submit()
    scene.wait(5)
    scene.stores.servers["b"][1].stop(100)
    scene.agents["b"][0].host.crash()  # which would stand in for it
    scene.replicas[0].host.crash()
    scene.replicas[0].start()
    with pytest.raises(Refusal, match=r"waits for store 1 at b, .* with an empty `path`"):
        scene.ask(api.GetJobs(ids=[]))


@LAYOUTS
def test_agents_save_each_promise_without_waiting_for_their_next_renewal(replicas, monkeypatch):
    scene = Scene(replicas=replicas, mirrored=replicas == 1, queue_wait_s=1000.0)
    scene.submit()
    scene.wait(5)
    monkeypatch.setattr(ActingAgent, "_renew", lambda *_: asyncio.Event().wait())
    scene.submit()
    scene.wait(2)
    assert scene.agents["c"][0].saved[-1].highest_promise == read_meta(scene.control.records).promised


@pytest.mark.parametrize(("held", "replicated"), [("control.sqlite", True), ("etcd", False)])
def test_a_coordinator_does_not_start_beside_records_of_the_other_kind(tmp_path, held, replicated):
    (tmp_path / held).touch()
    refuse_other_kind(tmp_path, replicated=not replicated)
    with pytest.raises(Refusal, match="undo the edit"):
        refuse_other_kind(tmp_path, replicated=replicated)


@pytest.fixture
async def stores(tmp_path):
    async with Stores(tmp_path, ("a", "b", "c"), servers=1, lease_s=4.0) as stores:
        yield stores


def admin(stores, records_id, term=1):
    network = stores.network("coordinator", "a")
    return stores.closing(StoreAdmin(network, term, lambda: 0, lambda: RecordsId(records_id, is_lasting=True)))


async def use_disk(stores, name, records_id=None, terms=1):
    """Returns the id in the records that a lone coordinator leads with, once it has written that one."""
    store = MirroredStore(SqliteStore(stores.home.path / name), stores.network("coordinator", "a"))
    try:
        term = await store.campaign(terms - 1)
        await term.replicated()
        if records_id:
            await term.commit({META_KEY: encode(Meta(id=records_id, is_id_lasting=True))})
            while any(mirror.revision < term._lineage.revision for mirror in term._mirrors):
                await asyncio.sleep(0.01)
        return read_meta(await term.load()).id
    finally:
        await store.close()


async def swap_disks(stores, sites, change):
    for site in sites:
        stores.kill(site, 0)
        change(stores.path(site, 0))
    await asyncio.gather(*(stores.start(site, 0) for site in sites))


@pytest.mark.parametrize("remembers", [True, False])
async def test_a_store_with_another_deployments_newer_records_is_neither_followed_nor_changed(stores, remembers):
    await use_disk(stores, "trial", "trial", terms=9)
    if remembers:
        await admin(stores, "trial").usage("c")
    await swap_disks(stores, "abc", lambda path: path.rename(path.with_suffix(".trial")))
    await use_disk(stores, "real", "real")
    await asyncio.gather(*map(admin(stores, "real").usage, "ab"))
    await swap_disks(stores, "c", lambda path: (shutil.rmtree(path), path.with_suffix(".trial").rename(path)))

    assert await use_disk(stores, "real") == "real"
    (foreign,) = stores.closing(Fleet(stores.network("coordinator", "a"))).servers("c")
    assert (await ask_claim(foreign)).lineage.term == 9
    if remembers:
        assert "another deployment's data" in (await admin(stores, "real", 20).usage("c")).problem
        with pytest.raises(StoreError, match="another deployment's data"):
            await admin(stores, "real", 20).collect("c", keep=None)
        with pytest.raises(Deposed, match="the records of several deployments"):
            await use_disk(stores, "empty")


async def test_a_store_refuses_a_coordinator_of_a_site_that_has_none_in_its_file(stores):
    issue(stores.home, Identity("coordinator", "0", "b"))
    (server,) = stores.closing(Fleet(stores.network("coordinator", "b"))).servers("b")
    with pytest.raises(StoreError, match="lists no coordinator at b"):
        await ask_claim(server)


@LAYOUTS
@pytest.mark.parametrize("first", [None, "c"])
def test_a_backup_with_no_id_halts_however_late_the_agent_that_knows_better_comes(replicas, first):
    _, backup, agent = past(replicas)
    records = backup | {META_KEY: encode(replace(read_meta(backup), id="", is_id_lasting=False))}
    state = lead(replicas, records)
    if first:
        greet(state, first)  # it was put back too
    for now_s in (1000.0, 1001.0):
        records |= state.at(now_s).seal().changes
        state.replicated(state.tables.meta.promised, state.tables.meta.revision)
    drawn = state.tables.meta.id
    state = lead(replicas, records)
    with pytest.raises(Refusal, match="out of date"):
        greet(state, "b", records_id=agent.records_id)
    state.at(1000.0).ask(ADMIN, api.AcceptLoss())
    records |= state.seal().changes
    state = Coordinator(past(replicas)[0], state.tables.meta.skipped_terms + 1, records, 0.0, 0.0)
    greet(state, "b", records_id=agent.records_id)
    assert state.tables.meta.id == (drawn if first else agent.records_id) and state.tables.meta.next_job > 1_000_000
    with pytest.raises(Refusal, match="another deployment's state"):
        greet(state, "b", records_id="other")


@LAYOUTS
def test_a_new_deployment_does_not_take_a_strangers_data_for_its_own_loss(replicas):
    state = lead(replicas, {})
    state.probed("b", Usage(foreign_id="other", is_stranger=True, servers_up=1, problem="give it an empty one"))
    assert "give it an empty one" in state.ask(ADMIN, api.GetSites())[1].problem
    with contextlib.suppress(Refusal):
        state.ask(ADMIN, api.AcceptLoss())
    assert not state.tables.meta.id


@pytest.mark.parametrize(("replicas", "is_stranger"), [(1, True), (1, False), (3, False)])
def test_records_that_may_be_the_wrong_ones_do_not_advise_emptying_a_store(replicas, is_stranger):
    state = Coordinator(past(replicas)[0], 1, {}, 0.0, 0.0, mirrored=replicas == 1)
    state.probed("b", Usage(foreign_id="real", is_stranger=is_stranger, servers_up=1, problem="give it an empty one"))
    logged = " ".join(each.text for each in state.seal().instructions if isinstance(each, Log))
    assert "the data at b belongs to other records" in logged and "an empty one" not in logged


async def test_a_store_tells_lost_records_from_those_of_another_authority(stores):
    async def replace_credentials():
        shutil.rmtree(stores.home.credentials)
        issue_all(stores.home)
        await swap_disks(stores, "a", lambda path: None)

    async def is_stranger():
        usage = await admin(stores, "").usage("a")
        assert usage.foreign_id == "real"
        return usage.is_stranger

    await admin(stores, "real").usage("a")
    assert not await is_stranger()
    await replace_credentials()
    assert await is_stranger()
    await admin(stores, "real").usage("a")  # the deployment has only replaced its credentials
    assert not await is_stranger()


@pytest.mark.parametrize("is_late", [False, True])
async def test_an_empty_disk_adopts_records_of_another_authority_only_on_the_operators_word(stores, is_late):
    await use_disk(stores, "theirs", "theirs")
    await admin(stores, "theirs").usage("c")
    shutil.rmtree(stores.home.credentials)
    issue_all(stores.home)
    for site in "abc":
        stores.kill(site, 0, "gateway")
        await stores.start(site, 0, "gateway")
    await swap_disks(stores, "ab", shutil.rmtree)
    stores.kill("c", 0)
    consent = stores.home.path / "consent"
    store = MirroredStore(SqliteStore(stores.home.path / "new"), stores.network("coordinator", "a"), consent)
    stores.closing(store)
    term = await store.campaign() if is_late else None
    await stores.start("c", 0)
    if term:
        await term.ended()
        await term.resign()
    with pytest.raises(Deposed, match=r"store 0 at c was last served under other credentials.*create the file"):
        while True:  # a term may begin before that store has answered
            term = await store.campaign()
            assert not await term.load()
            await term.ended()
            await term.resign()
    consent.touch()
    while read_meta(await (term := await store.campaign()).load()).id != "theirs":
        await term.ended()
        await term.resign()


async def serve_with_replicas(stores, sites):
    """After a lone coordinator, whose mirrors stay in the stores."""
    await use_disk(stores, "first", "real")
    await asyncio.gather(*map(admin(stores, "real").usage, "abc"))
    network = stores.network("coordinator", "a")
    network.deployment = copy.copy(network.deployment)
    network.deployment.coordinators = network.deployment.coordinators * 3
    replica = stores.closing(StoreAdmin(network, 1_000_002, lambda: 0, lambda: RecordsId("real", is_lasting=True)))
    await asyncio.gather(*map(replica.usage, sites))


@pytest.mark.parametrize("sites", ["abc", "ab"])
async def test_an_empty_disk_takes_no_mirror_from_before_the_deployment_had_replicas(stores, sites):
    await serve_with_replicas(stores, sites)
    assert await use_disk(stores, "second") == ""
    await use_disk(stores, "second", "real")
    assert await use_disk(stores, "third") == "real"


async def test_no_term_begins_on_a_disk_from_before_the_deployment_had_replicas(stores):
    await serve_with_replicas(stores, "abc")
    with pytest.raises(Deposed, match=r"before the deployment had several coordinators.*undo the edit"):
        await use_disk(stores, "first")


@pytest.mark.parametrize("put_back", ["its own disk", "a mirror", "a mirror, while it leads"])
async def test_records_that_have_halted_give_way_to_the_newest_disk_however_many_terms_they_have_had(stores, put_back):
    def open_disk(name):
        return MirroredStore(SqliteStore(stores.home.path / name), stores.network("coordinator", "a"))

    async def write(store, terms, **meta):
        await (term := await store.campaign(terms)).replicated()
        await term.commit({META_KEY: encode(Meta(id="real", is_id_lasting=True, **meta))})
        while any(mirror.revision < term._lineage.revision for mirror in term._mirrors):
            await asyncio.sleep(0.01)
        return term

    await write(store := open_disk("newest"), 0, next_job=3)
    await store.close()
    await swap_disks(stores, "abc", lambda path: path.rename(path.with_suffix(".newest")))
    term = await write(store := open_disk("backup"), 9, next_job=2, behind="users were told of more")
    if put_back != "a mirror, while it leads":
        await store.close()
        store = open_disk("newest" if put_back == "its own disk" else "backup")
    stores.closing(store)
    if put_back != "its own disk":
        await swap_disks(stores, "c", lambda path: (shutil.rmtree(path), path.with_suffix(".newest").rename(path)))
    if put_back != "a mirror, while it leads":
        term = await store.campaign()
    while read_meta(await term.load()).behind:  # a term may begin before that store has answered
        await asyncio.wait_for(term.ended(), 60)
        await term.resign()
        term = await store.campaign()
    assert read_meta(await term.load()).next_job == 3
    await term.replicated()


async def test_a_store_that_is_as_old_as_halted_records_confirms_denies_and_deletes_nothing(stores):
    def leader(term, revision, *accepted):
        records_id = RecordsId("real", is_lasting=True, accepted_halts=accepted)
        return stores.closing(
            StoreAdmin(stores.network("coordinator", "a"), term, lambda: revision, lambda: records_id)
        )

    await leader(2, 30).usage("a")
    await leader(1, 20).usage("b")
    for site in "abc":  # the halted records have gained revisions by restarting
        await leader(9, 40).note_halt(site, Halt(id="restore", revision=21))
    await swap_disks(stores, "b", lambda path: None)
    newest = leader(3, 30, "an earlier restore")
    assert [(await newest.usage(site)).servers_up for site in "abc"] == [1, 0, 0]
    for site in "ab":
        with pytest.raises(StoreError) as refusal:
            await newest.make_durable("0" * 64, site, ["b", "c"])
        assert refusal.value.code == "unreachable"
    with pytest.raises(StoreError, match="set aside"):
        await newest.collect("b", keep=None)
    assert (await leader(3, 31, "restore").usage("b")).servers_up


def test_a_lone_coordinator_that_may_still_catch_up_sets_no_store_aside():
    deployment, backup, agent = past(1)
    state = Coordinator(deployment, 1, backup, 0.0, 0.0, mirrored=True)
    with pytest.raises(Refusal, match="out of date"):
        greet(state, "b", highest_promise=agent.highest_promise)
    assert not only(AnnounceHalt, state.seal().instructions)
    state.replicated(state.tables.meta.promised, state.tables.meta.revision)
    assert [each.site for each in only(AnnounceHalt, state.seal().instructions)] == ["a", "b", "c"]


def test_the_homes_that_agents_and_stores_report_reach_every_site_also_under_the_next_leader():
    state = lead(3, records := past(3)[1])
    greet(state, "b", was_leased=True, home="/project/b")
    state.probed("c", Usage(servers_up=1, homes=["/project/c"]))
    greet(state := lead(3, records | {META_KEY: state.seal().changes[META_KEY]}), "c")
    assert {"/project/b", "/project/c"} <= set(state.renew(Identity("agent", "0", "c")).homes)
