"""An archived job is to its user like any other that has ended, and keeps its data."""

import os

import pytest
from msgspec.structs import replace

from tests.simulation import stores
from tests.simulation.breach import Breach
from tests.simulation.users import Wish
from tests.simulation.world import TINY_SIZES
from tests.support.scene import Scene
from towline.coordinator.control.checksum import Damaged
from towline.coordinator.metrics import exposition
from towline.coordinator.page_file import PageFile
from towline.coordinator.state import submissions
from towline.coordinator.state.archive import Archive
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.tables import Tables
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity


class Past(Scene):
    """Jobs 1 to 4, each of its own user, have ended and are not archived yet. Job 2 has failed after checkpoints."""

    def __init__(self, **options):
        super().__init__(**options)
        self.jobs = [self.submit(steps=40 if fails_at > 0 else 5, fails_at=fails_at) for fails_at in (-1, 35, -1, -1)]
        self.settle()

    @property
    def stored(self):
        return Tables(self.control.records)

    def archive(self, per_page=2):
        self.kernel.sizes = TINY_SIZES | {"jobs_per_page": per_page}
        self.until(lambda: not self.stored.jobs, step_s=0.5)

    def fail_over(self):
        self.faults.strike("coordinator_crash", "a", 1)
        self.wait(15)

    def remove(self, *jobs):
        self.removed.update(jobs)
        self.users = [user for user in self.users if self.removed.isdisjoint(user.jobs)]
        self.ask(api.Remove(ids=list(jobs)))

    def again(self, key, user=0, **changes):
        """Submits a user's job once more."""
        spec = replace(self.users[user].specs[0], **changes)
        site = self.stored.copies[spec.inputs].sites[0]
        return self.ask(api.Submit(key=key, specs=[spec], uploaded_to=site), self.users[user].identity)

    def answers(self):
        timeline = self.ask(api.GetTimeline())
        requests = [api.GetJobs(), api.GetJobs(after=1), api.GetJobs(ids=["3", "2"]), api.GetAccounts()]
        requests += [kind(id=job) for job in self.jobs for kind in (api.GetStory, api.Explain)]
        return [
            *map(self.ask, requests),
            *(self.ask(api.GetJobs(ids=["last"]), user.identity) for user in self.users),
            self.ask(api.AwaitChange(ids=self.jobs, removed_ok=True)).jobs,
            (timeline.jobs, sorted(timeline.runs, key=str)),
            [line for line in exposition(self.find_leader(None).state).splitlines() if b"towline_jobs" in line],
        ]


@pytest.mark.parametrize("options", [{"replicas": 3}, {"mirrored": True}])
def test_every_answer_stays_the_same_in_the_archive_and_after_a_failover(options):
    scene = Past(**options)
    before = scene.answers()
    scene.archive()
    assert not any(key.startswith(("job/", "spec/", "story/")) for key in scene.control.records)
    assert scene.answers() == before
    scene.fail_over()
    scene.faults._lose_coordinator_disk("a", 1)
    scene.wait(60)
    scene.settle()
    assert [each.id for each in scene.answers()[0]] == scene.jobs and scene.answers()[3:12] == before[3:12]
    with pytest.raises(Refusal, match="you have no job 1"):
        scene.ask(api.GetStory(id="1"), Identity("user", "user1"))


def test_keys_and_names_find_archived_jobs():
    scene = Past(replicas=3)
    older, newer, member = (scene.again(str(key), name="gyre", member=key // 2) for key in range(3))
    scene.settle()
    scene.archive(per_page=1)
    scene.fail_over()
    owner = scene.users[0].identity
    assert scene.again("0", name="gyre", member=0) == older
    with pytest.raises(Refusal, match="this key was used for job"):
        scene.again("0", name="eddy", member=0)
    assert [job.id for job in scene.ask(api.GetJobs(ids=["gyre:0", "gyre:1"]), owner)] == newer + member
    with pytest.raises(Refusal, match="gyre is an array"):
        scene.ask(api.GetJobs(ids=["gyre"]), owner)
    scene.remove(*newer)
    assert [job.id for job in scene.ask(api.GetJobs(ids=["gyre:0"]), owner)] == older
    assert int(scene.again("1", name="eddy")[0]) > int(member[0])  # its key is free again
    scene.settle()


def test_a_list_of_some_jobs_reads_no_others_from_the_archive(monkeypatch):
    scene = Past()
    named, _ = scene.again("own", name="gyre"), scene.again("another's", user=2, name="gyre")
    scene.settle()
    scene.archive(per_page=1)
    running, read, real = scene.again("long", programs=Wish(2, 1000).spec("").programs), set(), Archive._read
    monkeypatch.setattr(Archive, "_read", lambda self, number, part: read.add(str(number)) or real(self, number, part))

    def listed(**how):
        return [job.id for job in scene.ask(api.GetJobs(after=0, **how), scene.users[0].identity)]

    assert listed(unended=True) == running and not read
    assert listed(groups=["gyre", "eddy"]) == named and read == set(named)


def test_an_archived_job_can_be_needed_run_again_and_pinned():
    scene = Past()
    scene.archive()
    scene.ask(api.Pin(id="1", root=scene.record("1").output, for_s=1))
    (needing,), (doomed,) = scene.again("needs", needs=["1"]), scene.again("needs", user=1, needs=["2"])
    (rerun,) = scene.ask(api.Rerun(key="rerun", ids=["3"]), scene.users[2].identity)
    scene.until(lambda: all(scene.record(job).outcome for job in (needing, doomed, rerun)))
    assert [scene.status(job).state for job in (needing, doomed, rerun)] == ["completed", "failed", "completed"]
    assert scene.status(rerun).rerun_of == ["3"]


def test_removing_an_archived_job_frees_its_data_and_its_rows_and_no_others():
    scene = Past(replicas=3)
    scene.archive(per_page=4)
    output, others = scene.record("1").output, scene.ask(api.GetJobs(after=1))
    scene.remove("1")
    scene.fail_over()
    scene.settle()  # which requires the stores to hold exactly what the other jobs need
    assert not scene.servers_with(output) and scene.ask(api.GetJobs()) == others
    assert scene.ask(api.AwaitChange(ids=["1"], removed_ok=True)).removed["1"].state == "completed"
    archive = scene.stored.archive
    assert list(archive._part(archive._page_of[2], 0)) == list(archive._page_of)
    scene.remove("2", "3", "4")
    scene.settle()
    assert not any(key.startswith(("archive", "copies/", "submission/")) for key in scene.control.records)


@pytest.mark.parametrize("crash", [False, True])
def test_the_data_of_archived_jobs_is_repaired_after_each_site_in_turn_has_lost_its_disks(crash):
    scene = Past(replicas=3)
    scene.archive()
    for site in "abc":
        scene.stores.damage(site, 1.0)
        if crash and any(site in each.sites for each in scene.stored.copies.values()):
            before = scene.stored.copies
            scene.until(lambda before=before: scene.stored.copies != before)
            scene.fail_over()
        scene.settle()
    for root in scene.checker.holders():
        assert sum(scene.stores.is_whole(root, site) for site in "abc") >= 2
    assert len(scene.stored.archive) == 4


def test_an_archived_job_says_so_when_its_output_has_been_destroyed():
    scene = Past(replicas=3)
    scene.archive(per_page=1)
    story = scene.story("3")
    scene.destroy(scene.record("3").output, with_its_names=True)
    scene.until(lambda: scene.record("3").state.is_output_lost, limit_s=1000)
    scene.archive(per_page=1)
    scene.fail_over()
    assert "destroyed" in scene.status("3").reason and scene.story("3").startswith(f"{story}\nlost: ")
    assert any("`towline remove 3`" in (site.problem or "") for site in scene.ask(api.GetSites()))


def test_the_checker_catches_a_build_that_collects_the_data_of_archived_jobs(monkeypatch):
    real = Retention.keep
    monkeypatch.setattr(Retention, "keep", lambda self, site: replace(real(self, site), archived=[]))
    scene = Past()
    with pytest.raises(Breach, match="collected data"):
        scene.archive()
        scene.submit(steps=5)
        scene.settle()


@pytest.mark.parametrize(
    ("limit", "most", "words"), [("MAX_JOBS", 5, "keeps at most 5"), ("MAX_OPEN_JOBS", 1, "at once")]
)
def test_a_submission_beyond_a_limit_is_refused_and_archived_jobs_count_only_as_kept(monkeypatch, limit, most, words):
    scene = Past()
    scene.archive()
    monkeypatch.setattr(submissions, limit, most)
    scene.again("fits", programs=Wish(2, 1000).spec("").programs)
    with pytest.raises(Refusal, match=words):
        scene.again("does not")


def test_the_page_file_reuses_its_room_and_notices_damage(tmp_path):
    pages, expected = PageFile(tmp_path), {}
    for number in range(300):
        pages[str(number % 7)] = expected[str(number % 7)] = os.urandom(1 + number % 5 * 3000)
        assert dict(pages) == expected
    assert os.fstat(pages._fd).st_size < 300_000 and not any(tmp_path.iterdir())
    os.pwrite(pages._fd, bytes([expected["3"][0] ^ 1]), pages._pages["3"].offset)
    with pytest.raises(Damaged):
        pages["3"]


def test_pages_stay_in_memory_if_the_disk_takes_none(tmp_path):
    (pages := PageFile(tmp_path / "missing"))["page"] = b"rows"
    assert pages["page"] == b"rows"


def test_archived_outputs_outlive_the_loss_of_both_their_sites_in_turn_while_no_audit_ends(monkeypatch):
    past = Past(sites="ab", compute="b")
    outputs = [output for job in past.jobs if (output := past.record(job).output)]
    past.archive()
    answer_at_once = stores.WatchedRequests._answer

    async def answer(service, peer, request, chunks):
        while isinstance(request, stores.MarkRoots):
            await stores.pause(service._server.host, 1.0)
        return await answer_at_once(service, peer, request, chunks)

    monkeypatch.setattr(stores.WatchedRequests, "_answer", answer)
    for site in "ba":
        past.stores.damage(site, 1.0)
        past.wait(4 * past.deployment.timing.lease_s)
        assert outputs and all(past.stores.is_whole(root, site) for root in outputs)
