"""Each excuse holds where a fault has touched the job, root or site, and nowhere else. The records here are made up."""

from types import SimpleNamespace as Event

import pytest

from tests.promises.blows import unexplained_exits
from tests.promises.checker import JobRules
from tests.promises.delivering_rules import lacking_in, redone_in, repeated_in, strays_in, unfinished_in
from tests.promises.legs_rules import _Leg, has_index_of_uncounted_work
from tests.promises.notes import Note, Process
from tests.promises.refusal_rules import false_errors
from tests.promises.steering_rules import owed_steps

PIECE = ".towline-delivery/owner/pieces/04ff"
SEALED = ".towline-delivery/earlier-jobs/pieces/04ff"
LEDGER = ".towline-delivery/owner/ledger"
UNDELIVERED = "not all of its files have been delivered, and `fetch` gives the rest: pool is out of reach"


def record_of(events, lab_events=(), processes=(), gangs=()):
    notes = Event(processes=dict(enumerate(processes)), gangs=lambda: gangs)
    return Event(
        all=lambda event, job=None: events.get(event, []), notes=lambda job: notes, lab_events=lab_events, end_s=999
    )


def rules_for(record, **facts):
    return JobRules(record, Event(job="job", at_s=0, ranks=2, retries=0, fail_at_step=-1, **facts))


def seen(at_s, state, root=None, checkpoint=None, **more):
    status = {"state": state, "snapshot": root and {"root": root}, "checkpoint": checkpoint, "incarnations": []}
    return Event(unchanged_until_s=at_s - 1, at_s=at_s, status=status | {"checkpoints": [{"number": 1}]} | more)


def process(born_s, kinds, parent=None):
    notes = [Note(kind, born_s + 1, 7, (0, 0), 0.0, born_s + 0.5) for kind in kinds]
    return Process(born_s, born_s, 0, parent, 0, 0, 0, "node-a-0", notes)


def fault(kind, target, at_s=100):
    return Event(event="fault", kind=kind, targets=[target], at_s=at_s, duration_s=1)


def loss(site, chunks=None):
    return Event(site=site, chunks=chunks, began_s=12, at_s=13, lease_s=4)


@pytest.mark.parametrize(
    ("completed_s", "more", "strays"),
    [
        (107, {"cleared up": [Event()]}, [SEALED, PIECE]),
        (109, {}, [SEALED, PIECE]),
        (109, {"status": [seen(101, "running", "output"), seen(109, "completed", "output")]}, [SEALED]),
        (109, {"cleared up": [Event()]}, [SEALED]),
        (107, {"rerunning": [Event()]}, [PIECE]),
        (107, {"destroyed": [loss("a")]}, [SEALED, PIECE]),
        (107, {"destroyed": [loss("a"), loss("b")]}, [PIECE]),
    ],
)
def test_pieces_may_outlast_only_a_slow_end_for_a_while_and_sealed_ones_need_a_cause(completed_s, more, strays):
    statuses = [seen(1, "running"), seen(101, "running", "output"), seen(completed_s, "completed", "slim")]
    record = record_of({"timing": [Event(patience_s=8)], "status": statuses} | more)
    delivered = Event(job="job", files=dict.fromkeys(["hist.0", LEDGER, PIECE, SEALED, "draft"]), orders={})
    assert strays_in(record, delivered) == [*strays, "draft"]


@pytest.mark.parametrize(
    ("cancels_s", "reason", "is_excused"),
    [([5], UNDELIVERED, True), ([5], None, False), ([], UNDELIVERED, False), ([11], UNDELIVERED, False)],
)
def test_a_job_completes_without_its_files_only_if_it_was_cancelled_and_says_so(cancels_s, reason, is_excused):
    cancels = [Event(at_s=at_s) for at_s in cancels_s]
    versions = [("hist.1", "first"), ("hist.2", "first"), ("hist.2", "bad"), ("hist.old.3", "bad")]
    arrivals = [Event(file=name, digest=digest, size_bytes=320_000) for name, digest in versions]
    statuses = [seen(1, "running"), seen(10, "completed", reason=reason)]
    record = record_of({"status": statuses, "cancelling": cancels, "arrived": arrivals})
    output = dict.fromkeys(["hist.0", "hist.1", "hist.2", "hist.old.3"], "last")
    lacking = lacking_in(record, Event(job="job", files=dict(versions), orders={}), output)
    assert lacking == (["hist.2", "hist.old.3"] if is_excused else list(output))


@pytest.mark.parametrize(
    ("file", "daemon", "killed_s", "is_breach"),
    [
        ("order.seen.0", "store-a-0", 10, False),
        ("order.seen.0", "store-b-0", 10, True),
        ("order.seen.0", "store-a-0", 19, True),
        ("order.seen.0", "agent-a-0", 10, True),
        ("hist.0", "store-a-0", 10, True),
    ],
)
def test_only_a_taken_file_may_come_again_and_only_after_a_crash_at_its_naming(file, daemon, killed_s, is_breach):
    events = {"arrived": [Event(file=file, digest="same", at_s=at_s) for at_s in (10.1, 20)]}
    events["submitting"] = [Event(deliver=["order.*:a:/there"])]
    crash = Event(event="daemon exited", daemon=daemon, at_s=killed_s)
    assert repeated_in(record_of(events, [crash]), "job") == [file] * is_breach


@pytest.mark.parametrize(("born_s", "redone"), [(9, []), (11, ["order.seen.7"])])
def test_no_life_that_begins_after_a_files_arrival_writes_it_again(born_s, redone):
    record = record_of({"arrived": [Event(file="order.seen.7", at_s=10)]}, processes=[process(born_s, "rh")])
    assert list(redone_in(record, "job")) == redone


@pytest.mark.parametrize(("sizes", "is_breach"), [([320_000, 640_000], False), ([4096], True), ([320_000] * 3, True)])
def test_a_file_of_history_arrives_only_as_the_program_closed_it(sizes, is_breach):
    arrivals = [Event(file="hist.0", digest=number, size_bytes=size, at_s=1) for number, size in enumerate(sizes)]
    assert unfinished_in(record_of({"arrived": arrivals}), "job") == ["hist.0"] * is_breach


@pytest.mark.parametrize(("first", "is_breach"), [("a\n", False), ("a", True), ("a\nb\nc\n", True)])
def test_each_version_of_a_members_index_extends_the_one_before(first, is_breach):
    assert has_index_of_uncounted_work([Event(file="hist.index", text=text) for text in (first, "a\nb\n")]) == is_breach


def audit_of(root, at_s):
    facts = {"sites": ["a"], "unseen": [], "printed": {}, "chunks": ["own"]}
    return Event(what="checkpoint", root=root, began_s=at_s, at_s=at_s, **facts)


@pytest.mark.parametrize(
    ("root", "at_s", "lives", "last", "is_breach"),
    [
        ("cut", 25, [(1, "re")], ("completed", "output"), False),
        ("cut", 19, [(1, "re")], ("completed", "output"), True),
        ("output", 25, [(1, "re")], ("completed", "output"), True),
        ("cut", 25, [(1, "r")], ("completed", "output"), True),
        ("cut", 25, [(1, "re"), (26, "re")], ("completed", "output"), True),
        ("cut", 25, [(1, "re")], ("failed",), True),
    ],
)
def test_a_checkpoint_needs_two_copies_until_the_program_has_ended_for_good(root, at_s, lives, last, is_breach):
    statuses = [seen(11, "running", "cut", {"root": "cut"}), seen(21, "running", "output"), seen(31, *last)]
    record = record_of({"audited": [audit_of(root, at_s)], "status": statuses}, [], [process(*each) for each in lives])
    assert any(rules_for(record).durable()) == is_breach


@pytest.mark.parametrize("kind", ["destroyed", "rotted"])
@pytest.mark.parametrize(
    ("chunks", "is_breach"), [(None, False), (["other", "own"], False), (["other"], True), ([], True)]
)
def test_a_loss_excuses_only_the_roots_that_it_may_have_touched(kind, chunks, is_breach):
    statuses = [seen(11, "running", "cut", {"root": "cut"}), seen(31, "completed", "output")]
    record = record_of({"audited": [audit_of("cut", 15)], "status": statuses, kind: [loss("b", chunks)]})
    assert any(rules_for(record).durable()) == is_breach


@pytest.mark.parametrize(
    ("blow", "is_restored", "is_breach"),
    [
        (fault("kill_pilot", "own"), False, False),
        (fault("kill_pilot", "earlier"), False, True),
        (Event(event="ended", pilot="own", ending="expired", at_s=100), False, False),
        (Event(event="ended", pilot="earlier", ending="expired", at_s=98), False, True),
        (fault("node_slow", "node-b-0"), False, False),
        (fault("node_slow", "node-b-1"), False, True),
        (fault("kill", "agent-b-0"), False, False),
        (fault("kill", "agent-c-0"), False, True),
        (fault("kill", "coordinator-c-0"), False, False),
        (fault("kill", "store-c-0"), True, False),
        (fault("kill", "store-c-0"), False, True),
        (fault("clock_step", "a"), False, True),
        (Event(event="signalling", host="node-b-0", at_s=100), False, False),
        (Event(event="signalling", host="node-c-0", at_s=100), False, True),
    ],
)
def test_only_a_fault_that_reaches_its_nodes_excuses_a_part_of_a_gang(blow, is_restored, is_breach):
    nodes = {"earlier": ["node-c-0"], "own": ["node-b-0"]}
    started = [Event(event="started", pilot=pilot, machines=machines, at_s=0) for pilot, machines in nodes.items()]
    placed = [{"epoch": epoch, "nodes": ["node-a-0", *more]} for epoch, more in enumerate(nodes.values(), 1)]
    events = {"status": [seen(99, "running", incarnations=placed)], blow.event: [blow]}
    record = record_of(events, [*started, blow], [process(100, "i", process(1, "i") if is_restored else None)])
    assert any(rules_for(record).whole_gangs()) == is_breach


@pytest.mark.parametrize(
    ("earlier_nodes", "next_s", "is_breach"),
    [(["node-a-0"], 99, True), (["node-a-0"], 101, False), (["node-a-0", "node-a-1"], 99, False)],
)
def test_the_end_of_an_earlier_pilot_on_its_node_excuses_no_part_of_a_gang(earlier_nodes, next_s, is_breach):
    lab_events = [
        Event(event="started", pilot="earlier", machines=earlier_nodes, at_s=0),
        fault("kill_pilot", "earlier", at_s=next_s - 0.5),
        Event(event="ended", pilot="earlier", ending="killed", at_s=next_s - 0.5),
        Event(event="started", pilot="next", machines=["node-a-0"], at_s=next_s),
    ]
    statuses = [seen(99, "running", incarnations=[{"epoch": 2, "nodes": ["node-a-0", "node-a-1"]}])]
    record = record_of({"status": statuses}, lab_events, [process(100, "i")])
    assert any(rules_for(record).whole_gangs()) == is_breach


@pytest.mark.parametrize(
    ("placements", "coordinators", "is_breach"),
    [
        ([["node-a-0"], ["node-a-0"]], "abc", False),
        ([[], ["node-a-0"]], "abc", False),
        ([["node-a-0"], ["node-b-0"]], "abc", True),
        ([["node-a-0"]], "abc", True),
        ([["node-a-0"]], "a", False),
    ],
)
def test_only_a_lone_coordinators_lost_disk_excuses_a_start_that_was_never_placed(placements, coordinators, is_breach):
    lab_events = [Event(event="daemon started", daemon=f"coordinator-{site}-0") for site in coordinators]
    placed = [{"epoch": epoch, "nodes": nodes} for epoch, nodes in enumerate(placements, 1)]
    events, lives = {"status": [seen(200, "completed", incarnations=placed)]}, [process(1, "i"), process(100, "i")]
    record = record_of(events, [*lab_events, fault("wipe", "coordinator-a-0")], lives)
    assert any(rules_for(record).started_as_placed()) == is_breach


@pytest.mark.parametrize(
    ("born_s", "is_heir", "is_breach"), [(10.4, True, True), (11, True, False), (10.4, False, False)]
)
def test_a_gang_is_over_once_its_heir_has_run_even_if_that_gets_no_message(born_s, is_heir, is_breach):
    old = process(10, "r")
    new = process(born_s, "s", old if is_heir else None)
    assert any(rules_for(record_of({}, [], [old, new], [[old], [new]])).never_split()) == is_breach


@pytest.mark.parametrize(
    ("quota", "lines", "is_breach"),
    [
        (True, [("freed", "checkpoint 1 makes room at b; while that is short, only the newest is kept")], False),
        (True, [("freed", "checkpoint 2 makes room at b; while that is short, only the newest is kept")], True),
        (True, [("checkpointed", "checkpoint 1 is durable at a and b")], True),
        (True, [("gap", "9 older lines are left out")], False),
        (False, [("freed", "checkpoint 1 makes room at b; while that is short, only the newest is kept")], True),
    ],
)
def test_a_quota_excuses_the_older_checkpoint_only_once_the_job_has_had_to_make_room(quota, lines, is_breach):
    statuses = [
        seen(11, "running", "cut", {"root": "cut"}),
        seen(21, "running", "next", {"root": "next"}, checkpoints=[{"number": 2}]),
        seen(31, "failed"),
    ]
    events = {"audited": [audit_of("cut", 25)], "status": statuses, "history": [Event(lines=lines)]}
    assert any(rules_for(record_of(events | {"quota": [Event()] * quota})).durable()) == is_breach


@pytest.mark.parametrize(
    ("blow", "daemon", "status", "is_restarted", "is_breach"),
    [
        (fault("disk_full", "agent-a-0"), "agent-a-0", 1, False, False),
        (fault("storage_full", "a"), "store-a-1", 1, False, False),
        (fault("storage_full", "a"), "agent-a-0", 1, False, True),
        (fault("disk_full", "agent-a-0"), "agent-a-0", -11, False, True),
        (fault("disk_full", "agent-a-0"), "agent-a-0", 1, True, True),
        (fault("disk_full", "agent-a-0", at_s=50), "agent-a-0", 1, False, True),
    ],
)
def test_a_daemon_may_exit_only_in_a_life_that_met_its_own_full_disk(blow, daemon, status, is_restarted, is_breach):
    started = Event(event="daemon started", daemon=daemon)
    healed = Event(event="healed", fault=f"{blow.kind}: {blow.targets[0]}")
    exited = Event(event="daemon exited", daemon=daemon, status=status, expected=False, at_s=103)
    record = record_of({}, [started, blow, healed, *[started] * is_restarted, exited])
    assert list(unexplained_exits(record)) == [exited] * is_breach


def leg_for(events, processes=()):
    return _Leg(record_of(events, [], processes), Event(job="member", legs=["job"], widths=[2], at_s=0), 0)


@pytest.mark.parametrize(
    ("file", "notes", "more", "is_breach"),
    [
        ("forcing.6", "i", {}, False),
        ("forcing.5", "i", {}, True),
        ("forcing.6", "w", {}, True),
        ("forcing.6", "i", {"cancel answered": [Event(state="cancelled")]}, True),
    ],
)
def test_a_spoiled_file_excuses_only_a_legs_failure_that_names_it(file, notes, more, is_breach):
    events = {"status": [seen(9, "failed", reason=f"{file} is gone")], "spoiled everywhere": [Event(file="forcing.6")]}
    assert any(leg_for(events | more, [process(1, notes)]).ends_rightly()) == is_breach


@pytest.mark.parametrize(
    ("code", "text", "is_breach"),
    [
        ("not_placed", "the job ended first", True),
        ("storage", "no site's store took the files, so nothing was put", True),
        ("unreachable", "no coordinator answers", False),
    ],
)
def test_a_put_that_was_said_to_have_failed_has_no_effect(code, text, is_breach):
    put = Event(job="job", file="put.1", accepted=False, code=code, text=text)
    leg = leg_for({"put": [put], "fetched": [Event(orders={"order.taken": "put.1\n"}, files={})]})
    assert any(leg.puts_come_once()) == is_breach


@pytest.mark.parametrize(("sites", "is_breach"), [({"a": 1, "b": 1}, False), ({"a": 1}, True)])
def test_no_fault_excuses_a_job_that_is_placed_in_part(sites, is_breach):
    statuses = [seen(99, "running", incarnations=[{"epoch": 1, "sites": sites}])]
    assert any(rules_for(record_of({"status": statuses}, [fault("site_cut_off", "b")])).placed_whole()) == is_breach


@pytest.mark.parametrize(
    ("notes", "source", "end", "is_breach"),
    [
        ("f", None, {"reason": "rank 1 exited with status 3", "exit_status": 3}, False),
        ("f", None, {"reason": "its restore has failed"}, True),
        ("", "source", {"reason": "it needs job 12, which failed"}, False),
        ("", "source", {"reason": "its inputs are destroyed"}, True),
    ],
)
def test_a_failed_jobs_reason_is_what_befell_it(notes, source, end, is_breach):
    record = record_of({"status": [seen(9, "failed", id="12", **end)]}, [], [process(1, notes)])
    assert any(rules_for(record, takes_from=source).ends_rightly()) == is_breach


@pytest.mark.parametrize(
    ("code", "state", "more", "faults", "is_breach"),
    [
        ("unreachable", "running", {}, 0, False),
        ("unknown_job", "running", {}, 1, True),
        ("unknown_job", "completed", {"removing": [Event(at_s=150)]}, 0, False),
        ("key_in_use", "queued", {}, 1, True),
        ("withdrawn", "queued", {}, 1, True),
        ("no_checkpoint", "cancelled", {}, 1, True),
        ("no_such_file", "running", {}, 0, False),
        ("no_such_file", "completed", {}, 1, True),
        ("lost", "completed", {}, 1, True),
        ("lost", "completed", {"destroyed": [loss("a")]}, 1, False),
        ("internal", "running", {}, 0, True),
    ],
)
def test_a_refusal_that_states_a_fact_must_be_true(code, state, more, faults, is_breach):
    error = Event(job="job", what="fetch", code=code, text="no", documented=True, asked_s=200, at_s=201)
    events = {"error": [error], "status": [seen(9, state, "cut", {"root": "cut"})]} | more
    assert bool(false_errors(record_of(events, [fault("kill", "store-a-0")] * faults))) == is_breach


@pytest.mark.parametrize(("work_lost", "owed"), [(False, {0: 7}), (True, {})])
def test_a_quota_excuses_only_a_cancel_that_says_that_it_has_lost_work(work_lost, owed):
    answer = Event(action="cancel", state="cancelled", partial=False, work_lost=work_lost, asked_s=2.1, at_s=3)
    assert owed_steps(record_of({"quota": [Event()]}), answer, [process(1, "p")]) == owed


@pytest.mark.parametrize(
    ("root", "at_s", "is_breach"), [("sent", 19, True), ("sent", 25, False), ("gathered", 25, True)]
)
def test_submitted_inputs_need_two_copies_until_those_with_other_jobs_files_replace_them(root, at_s, is_breach):
    statuses = [seen(11, "queued", inputs={"root": "sent"}), seen(21, "running", inputs={"root": "gathered"})]
    (audit := audit_of(root, at_s)).what = "inputs"
    record = record_of({"audited": [audit], "status": statuses, "listed": [Event(asked_s=99)]})
    assert any(rules_for(record).durable()) == is_breach
