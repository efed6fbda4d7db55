"""The rules by which the daemons' batch jobs take turns, with no queue."""

import asyncio
import fcntl
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from towline.deploy.chains import hand_over, has_standby, start_chains, stop_chains
from towline.host.home import Home
from towline.host.services import services
from towline.host.turns import Turns
from towline.net.published import Published
from towline.protocol.base import Refusal
from towline.protocol.deployment import Deployment
from towline.protocol.providers import Listed
from towline.protocol.strict_sites import Turn
from towline.site.chain.jobs import Jobs, renewal_delay_s
from towline.site.chain.keeper import renewal_problem
from towline.site.chain.life import Life, end_the_dead, probe
from towline.site.gateway.tunnel import LoginPace
from towline.site.providers import shell
from towline.site.providers.base import Site


def described(coordinator=None, east=None, **west):
    def site(host):
        return {
            "provider": {"kind": "slurm"},
            "agents": [{"address": f"{host}:1", "path": "agent"}],
            "gateways": [{"address": f"{host}:2", "public": f"{host}:2"}],
            "stores": [{"address": f"{host}:3", "path": "store"}],
        }

    coordinators = [{"site": "east", "address": "east:4", "path": "coordinator", **(coordinator or {})}]
    sites = {"east": site("east") | (east or {}), "west": site("west") | west}
    return msgspec.convert({"version": 1, "name": "test", "coordinators": coordinators, "sites": sites}, Deployment)


def turns_in(path, **west):
    (home := Home(path)).save(described(**{"daemons": "batch", **west}))
    home.credentials.mkdir()
    home.authority.write_text("an authority")
    (turns := Turns(home, "west")).folder.mkdir(parents=True)
    return turns


def take(turns, job, life="", **addresses):
    return turns.take(Turn(job=job, queue_id="7", host="n1", life=life, addresses=addresses))


@pytest.fixture
def port():
    """It refuses connections until the test has it listen."""
    with socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))
        yield sock


def address_of(port):
    return f"127.0.0.1:{port.getsockname()[1]}"


def test_jobs_that_start_together_never_share_a_turn(tmp_path):
    turns = turns_in(tmp_path)
    with ThreadPoolExecutor(4) as pool:
        taken = list(pool.map(lambda job: take(turns, f"job{job}"), range(12)))
    assert turns.unended() == sorted(taken, key=lambda turn: turn.number)


def test_a_turn_that_has_not_ended_is_never_cleared_away(tmp_path):
    turns = turns_in(tmp_path)
    silent = take(turns, "silent")
    for job in range(20):
        turns.end(last := take(turns, f"job{job}"))
        turns.clear_away()
    assert (turns.unended(), turns.newest()) == ([silent], last)
    turns.end(silent)
    turns.clear_away()
    assert turns.unended() == [] and len(list(turns.folder.iterdir())) == 8


async def test_a_job_is_dead_only_if_its_host_refuses_and_its_lock_is_free(tmp_path, port):
    turns = turns_in(tmp_path)
    turn = take(turns, "old", address_of(port))
    with turns.lock_file("old").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert await end_the_dead(turns, 60) == [turn]  # as behind a firewall that refuses
        fcntl.flock(lock, fcntl.LOCK_UN)
    assert await end_the_dead(turns, 60) == turns.unended() == []


async def test_a_frozen_job_lives_even_where_locks_do_not_reach_other_hosts(tmp_path, port):
    turns = turns_in(tmp_path)
    port.listen()
    assert await probe(turns, take(turns, "old", address_of(port)), 0.1) in (Life.FROZEN, Life.UNKNOWN)


def test_daemons_return_to_the_login_node_only_once_a_silent_node_is_vouched_for(tmp_path, port):
    turns = turns_in(tmp_path, daemons="login")
    take(turns, "old", address_of(port))
    chosen = [each for each in services(turns.home.deployment) if each.site == "west"]
    with turns.lock_file("old").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for vouched in ([], ["n2"]):
            with pytest.raises(Refusal, match="towline up --node-is-off n1"):
                list(start_chains(turns.home, chosen, vouched))
        assert list(start_chains(turns.home, chosen, ["n1"])) == ["the daemons no longer wait for n1"]


async def test_a_name_leads_to_the_newest_turn(tmp_path):
    published = Published(turns := turns_in(tmp_path))
    with pytest.raises(ConnectionError, match="no batch job runs store-west-0: run `towline up` at west"):
        await published.look_up("west:3")
    for address in ("n1:5", "n2:6"):
        take(turns, address, **{"west:3": address})
        await asyncio.sleep(0.3)  # for so long an answer is kept
        async with asyncio.timeout(60):
            while await published.look_up("west:3") != address:
                await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("kind", "delayed", "behind"),
    [("slurm", "--begin=now+1800", "--dependency=afterany:7"), ("pbs", "-a", "depend=afterany:7")],
)
async def test_only_missing_successors_are_queued_and_no_agent_takes_them_for_pilots(
    tmp_path, monkeypatch, kind, delayed, behind
):
    provider = {"kind": kind, "options": ["for-pilots"], "daemon_options": ["for-daemons"]}
    turns, commands = turns_in(tmp_path, provider=provider), []

    async def run(command, *_):
        commands.append(command)
        return shell.Finished(command[0], 0, "", "")

    monkeypatch.setattr(shell, "run", run)
    jobs, turn = Jobs(turns.home, "west"), take(turns, "0-first-a")
    listing = [
        Listed(id=turn.job, state="running", nodes=1, ends_in_s=3600),
        Listed(id="1-next-a", state="ended", nodes=1),
    ]
    await jobs.queue_successors(turn, listing)
    await jobs.queue_successors(
        turn, listing + [Listed(id=id, state="queued", nodes=1) for id in ("1-next-b", "1-spare-b")]
    )
    following, spare = commands
    assert delayed in following and behind not in following and behind in spare
    for command in commands:
        assert "for-daemons" in command and "for-pilots" not in command
        assert Site(turns.home, "west").name_prefix not in " ".join(command)


@pytest.mark.parametrize(("wait_h", "delay_h"), [(0, 6), (1, 6), (4, 4), (9, 1.2)])
def test_the_next_job_is_given_time_for_the_queues_wait(wait_h, delay_h):
    assert renewal_delay_s(12 * 3600, wait_h * 3600) == pytest.approx(delay_h * 3600)


@pytest.mark.parametrize(
    ("left_s", "state", "detail", "words"),
    [
        (1800, "queued", "Priority", ""),
        (600, "queued", "Priority", "ends in 10 min, and the next is still queued (Priority)"),
        (1800, "ended", "modul: command not found", "modul: command not found"),
    ],
)
def test_a_chain_that_is_about_to_break_says_so(left_s, state, detail, words):
    turn = Turn(number=1, job="0-first-a", queue_id="7", host="n1", life="", addresses={})
    own = Listed(id=turn.job, state="running", nodes=1, ends_in_s=left_s)
    problem = renewal_problem([own, Listed(id="1-next-a", state=state, nodes=1, detail=detail)], turn, 3600)
    assert words in problem and bool(words) == bool(problem)


def test_a_refused_login_is_repeated_seldom_and_at_most_once_a_minute_when_people_look():
    pace, tries = LoginPace(), 0
    while pace.due_s < 3600:
        pace.failed(last_s := pace.due_s, needs_person=True)
        tries += 1
    pace.hasten()
    assert (tries, pace.due_s) == (6, last_s + 60)


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        ({"via": "ssh west", "east": {"daemons": "batch"}}, "it needs `via`, or another site with a `public` gateway"),
        ({"via": "ssh west", "east": {"via": "ssh east"}}, "needs another site to run ssh"),
        ({"via": "ssh west", "gateways": []}, "it needs gateways"),
        ({"daemons": "batch", "provider": {"kind": "local"}}, "slurm or pbs"),
        ({"daemons": "batch", "coordinator": {"site": "west", "address": "west:1"}}, "a host:port of its own"),
        ({"daemons": "batch", "coordinator": {"site": "west", "web": "west:9"}}, "take out its `web`"),
    ],
)
def test_a_layout_that_cannot_work_is_refused(settings, words):
    with pytest.raises(msgspec.ValidationError, match=words):
        described(**settings)


def test_no_job_is_queued_beside_login_daemons_whose_addresses_the_same_edit_has_changed(tmp_path, port, monkeypatch):
    async def poll(_):
        return []

    async def submit(*_):
        raise Refusal("a job was queued")

    def at(agent, gateway, store):
        return {
            "agents": [{"address": agent, "path": "agent"}],
            "gateways": [{"address": gateway}],
            "stores": [{"address": store, "path": "store"}],
        }

    monkeypatch.setattr(Jobs, "poll", poll)
    monkeypatch.setattr(Jobs, "submit", submit)
    old_store, agent, gateway, new_store = (f"127.0.0.{host}:{port.getsockname()[1]}" for host in (1, 2, 3, 4))
    home = turns_in(tmp_path, **at(agent, gateway, new_store)).home
    (earlier := Home(tmp_path / "earlier")).save(described(**at(agent, gateway, old_store)))
    earlier.file.rename(tmp_path / "run/supervisor-login1.toml")
    chosen = [each for each in services(home.deployment) if each.site == "west"]
    port.listen()
    with (tmp_path / "run/supervisor-login1.pid").open("w") as pid_file:
        print(7, file=pid_file, flush=True)
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        with pytest.raises(Refusal, match=f"seems to run at {old_store}"):
            list(start_chains(home, chosen, []))
        fcntl.flock(pid_file, fcntl.LOCK_UN)
    with pytest.raises(Refusal, match="a job was queued"):  # whoever has that port now is no daemon of this home
        list(start_chains(home, chosen, []))


@pytest.fixture
def queue(monkeypatch):
    """The listing of a queue that starts no job."""
    listing = []

    async def poll(_):
        return listing

    async def submit(_, number, kind):
        listing.append(Listed(id=f"{number}-{kind}-b", state="queued", nodes=1))
        return listing[-1].id

    async def listens(*_):
        return False

    monkeypatch.setattr(Jobs, "poll", poll)
    monkeypatch.setattr(Jobs, "submit", submit)
    monkeypatch.setattr("towline.net.sockets.listens", listens)
    monkeypatch.setattr("towline.deploy.chains._QUEUED_FOR_S", 0)
    return listing


def test_an_edit_queues_one_successor_and_leaves_the_running_job_alone(tmp_path, queue, monkeypatch):
    monkeypatch.delattr(Jobs, "cancel")
    queue.append(Listed(id="0-first-a", state="running", nodes=1))
    take(turns := turns_in(tmp_path), "0-first-a")
    turns.wanted.touch()
    turns.started_with.write_text("what the running job has read")
    for _ in range(2):
        hand_over(turns)
    assert [job.id for job in queue] == ["0-first-a", "1-first-b"]
    assert turns.wanted.exists() and turns.started_with.read_text() == "what the running job has read"


def test_down_stay_on_one_login_node_keeps_the_others_from_queueing_the_daemons(tmp_path, monkeypatch):
    monkeypatch.delattr(Jobs, "poll")
    home = turns_in(tmp_path).home
    (tmp_path / "run/stay-down-another-login-node").touch()
    with pytest.raises(Refusal, match="up --resume"):
        list(start_chains(home, [each for each in services(home.deployment) if each.site == "west"], []))


def test_a_standby_outlasts_the_stop_for_an_upgrade_and_is_called_in_place_of_a_new_job(tmp_path, queue, monkeypatch):
    async def cancel(_, jobs):
        queue[:] = [job for job in queue if job not in jobs]

    monkeypatch.setattr(Jobs, "cancel", cancel)
    turns = turns_in(tmp_path)
    assert not has_standby(turns) and not has_standby(turns)
    (standby,) = queue
    turns.started_with.write_bytes(turns.home.file.read_bytes())
    turns.spares_standby.touch()
    stop_chains(turns.home)
    assert queue == [standby] and not turns.is_called(standby.id)
    list(start_chains(turns.home, [each for each in services(turns.home.deployment) if each.site == "west"], []))
    assert queue == [standby] and turns.is_called(standby.id)
    stop_chains(turns.home)
    assert not queue
