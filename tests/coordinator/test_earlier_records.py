"""Jobs' rows of versions 1 and 2, in every state. `tests/upgrade` opens what the releases themselves have written."""

import typing

import pytest
from msgspec import msgpack

from towline.coordinator.state import tables
from towline.coordinator.state.job_states import STAGES, Committing, Ended, Loss, Queued, State, Terminating
from towline.coordinator.state.tables import Tables, read_meta
from towline.protocol.base import Refusal
from towline.protocol.causes import Failure
from towline.protocol.steps import AFTER
from towline.protocol.stops import Recorded, StopCause, Unsaved

NODE = {"pilot": "t1-1", "node": 0, "endpoint": {"site": "a", "address": "n:1"}, "ranks": [0, 1]}
ENDING = {"root": "e" * 64, "sources": ["a"], "failure": None, "exit_status": 0, "exited_at": 9.0}
HALTING = {"outcome": "cancelled", "reason": "cancelled by ann", "asked_at": 8.0}
KEPT = ". What was stored of it is kept, and `fetch` will give that once it has a second copy"
DESTROYED = "every copy of its output has since been destroyed"


def row(phase=None, run=None, **fields):
    """As those releases wrote it, which left out a field that had its default."""
    if phase:
        fields["run"] = {"incarnation": {"job": "1", "epoch": 3}, "nodes": [NODE], "placed_at": 5.0, **(run or {})}
        fields["run"] |= {} if phase == "starting" else {"phase": phase}
    return msgpack.encode({"id": "1", "user": "ann", "submitted_at": 1.0, "submission": "s", **fields})


def load(stored, version=2):
    """The job as it is converted, which is also what the rewritten row gives."""
    converted = Tables({"meta": msgpack.encode({"version": version}), "job/1": stored})
    converted.rewrite_converted()
    changes = converted.take_changes(0.0)
    assert read_meta(changes).version == 5 and Tables(changes).jobs == converted.jobs
    return converted.jobs["1"]


@pytest.mark.parametrize("version", [1, 2])
def test_each_combination_of_flags_becomes_its_state(version):
    found = {load(row(), version).stage}
    for phase in ("starting", "running", "stopping", "gone"):
        others = [{"ending": ENDING}, {"outcome": "failed", "halting": HALTING}] * (phase in ("stopping", "gone"))
        for fields in [{}, {"halting": HALTING}, *others]:
            job = load(row(phase, **fields), version)
            assert (job.ranks, job.epoch, job.outcome) == (phase, 3, fields.get("outcome"))
            assert job.is_terminating == ("halting" in fields and "outcome" not in fields)
            assert isinstance(job.state, Committing) == ("ending" in fields)
            found.add(job.stage)
    assert found == STAGES


def test_counts_cuts_and_causes_keep_their_values_under_their_new_names():
    run = {"end": "pilot t1-1 at a was lost", "strike": True, "asked_cut": 4, "pilot_level": 1, "urgency": 1}
    run["step"] = "after"
    cut = {"cut": 4, "root": "c" * 64, "sources": ["a"], "copy_to": ["b"], "size_bytes": 7, "taken_at": 6.0}
    counts = {"strikes": 2, "excuses": 1, "setbacks": 5, "roomless_runs": 3, "retries_used": 4}
    job = load(row("gone", run, candidates=[cut], kept=[{"number": 2, "root": "d" * 64}], setback="why", **counts))
    assert (job.faults_on_healthy_pilots, job.excused_failures, job.restarts, job.tries_without_room) == (2, 1, 5, 3)
    assert (job.state, job.retries_used, job.last_stop) == (Queued(), 4, Recorded("why"))
    assert (job.incarnation.has_fault, job.incarnation.asked_cut, job.incarnation.step) == (True, 4, AFTER)
    assert str(job.incarnation.stop_cause) == run["end"]
    assert (job.candidates[0].root, job.kept[0].number) == ("c" * 64, 2)


def test_a_failure_that_is_yet_to_be_judged_keeps_its_status():
    ending = ENDING | {"failure": "rank 0 aborted", "exit_status": 132, "is_abort": True}
    job = load(row("stopping", ending=ending, halting=HALTING))
    assert (type(job.state), job.state.outcome, str(job.state.cause)) == (Terminating, "cancelled", "cancelled by ann")
    assert (job.exit.root, job.exit.failure) == (ENDING["root"], Failure("rank 0 aborted", 132, is_abort=True))


@pytest.mark.parametrize(
    ("reason", "fields", "loss"),
    [
        (None, {"output": "o" * 64}, None),
        (DESTROYED, {"output": "o" * 64}, None),
        (f"rank 0 failed; its stderr ends:\noh\n({DESTROYED})", {"output": "o" * 64}, None),
        ("it printed; its work since the start is not kept", {"output": "o" * 64}, None),
        ("cancelled by ann; its work since the start is not kept", {}, Loss()),
        ("rank 0 failed:\noh\nits work since checkpoint 12 is not kept", {}, Loss(checkpoint=12)),
        ("cancelled by ann; its newest work could not be saved", {"work_lost": True}, Loss(True)),
        (
            f"cancelled by ann; its newest work could not be saved: a is full; b is out of reach{KEPT}",
            {"work_lost": True, "ending": ENDING},
            Loss(True, Recorded("a is full; b is out of reach")),
        ),
    ],
)
def test_an_ended_job_reads_as_it_did_and_its_loss_becomes_a_record(reason, fields, loss):
    job = load(row("gone", outcome="failed", reason=reason, ended_at=9.0, exit_status=3, **fields))
    assert isinstance(job.state, Ended) and (job.state.at, job.state.exit_status) == (9.0, 3)
    assert (str(job.state) or None, job.state.loss, job.output) == (reason, loss, fields.get("output"))
    assert (job.state.is_output_lost, job.work_lost) == (DESTROYED in (reason or ""), "work_lost" in fields)


def test_many_rows_are_rewritten_over_several_commits_and_any_of_them_may_be_the_last(monkeypatch):
    monkeypatch.setattr(tables, "REWRITTEN_BYTES", 5 * len(row("running")))
    records = {"meta": msgpack.encode({"version": 2})} | {f"job/{number}": row("running") for number in range(12)}
    expected, sizes = Tables(records).jobs, []
    for _ in range(4):
        loaded = Tables(records)
        assert loaded.jobs == expected
        loaded.rewrite_converted()
        sizes.append(loaded.changed_rows)
        records |= loaded.take_changes(0.0)
    assert sizes == [5, 5, 2, 0]


@pytest.mark.parametrize(
    "stored", [row(state={"type": "Unknown"}), row("running", outcome="completed"), row("sleeping"), b"\x01"]
)
def test_a_row_that_no_release_wrote_is_refused(stored):
    with pytest.raises(Refusal, match="record job/1 is damaged"):
        Tables({"job/1": stored})


def test_the_names_under_which_states_and_causes_are_stored_stay():
    """A name may be added here. To take one away needs a new version of the records."""
    names = """
        Queued Starting Running Stopping Committing Terminating Ended
        Recorded NodeUnavailable NodeFault FileLacking NetworkFault DataUnreadable PilotEnded RanksMissing EpochOver
        Displaced StoppedForHold SiteHasNoRanks LaunchUnanswered StoodStill RecordsLost ProgramEnded OutputMissing
        WholeCutDestroyed WholeCutStranded Failure Cancelled TimeUp CannotCheckpoint NeverFits RepeatedFault StepTooLong
        DataDestroyed TieLost NeededJobEnded TooFewCompleted NeededOutputDestroyed InputsRefused
        NodeSilent NoLease PeerUnreachable OutputNotStored SiteSilent PilotMissing StorageTrouble FilesNotStored
        FilesDestroyed NothingStored BeingRemoved
    """
    assert set(names.split()) <= {each.__struct_config__.tag for each in typing.get_args(State | StopCause | Unsaved)}
