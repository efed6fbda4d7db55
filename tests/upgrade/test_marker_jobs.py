"""A job that a released commit accepted with restart markers ends with every record, though it begins files anew."""

import contextlib
import json
import os

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import RELEASES_WITH_MARKERS, Job, uninstall
from towline.host import supervisor
from towline.host.home import Home

STEPS = 12
# It begins `history` and $TMPDIR/means anew at each start, and appends to `log`. Each rank has its own files.
# After the step that is named in $SHARED/$NAME it waits, until that file changes. "fail" there makes it fail.
MODEL = f"""
r=$PMI_RANK step=$(cat state.$PMI_RANK 2> /dev/null || echo 0)
while [ "$(cat "$SHARED/$NAME")" = fail ]; do sleep 0.1; done
: > history.$r; : > "$TMPDIR/means.$r"
while [ $step -lt {STEPS} ]; do
    while [ "$(cat "$SHARED/$NAME")" = $step ]; do sleep 0.1; done
    [ "$(cat "$SHARED/$NAME")" != fail ] || exit 3
    step=$((step + 1))
    echo $step | tee -a history.$r "$TMPDIR/means.$r" log.$r
    echo $step > next.$r && mv next.$r state.$r
done
cp "$TMPDIR/means.$r" means.$r; rm forcing.$r
"""


class MarkerJob(Job):
    def __init__(self, old, shared, name, pause, *options):
        self._pause, inputs = shared / name, shared.with_name(name)
        self.pause_after(pause)
        inputs.mkdir()
        for rank in range(2):
            (inputs / f"forcing.{rank}").write_text("wind")
        markers = ["--checkpoint", "files", "--restart-marker", "state.*", "--markers-per-rank", 1]
        env = ["--env", f"SHARED={shared}", "--env", f"NAME={name}", "--env", f"TOWLINE_WRITABLE={shared}"]
        super().__init__(old, inputs, 2, ["sh", "-c", MODEL], *markers, "--checkpoint-every", "1s", *env, *options)

    def pause_after(self, step):
        (draft := self._pause.with_suffix(".new")).write_text(str(step))
        os.replace(draft, self._pause)

    def await_checkpoint_of(self, towline, step):
        wait_until(lambda: towline("logs", self.id).stdout.split().count(str(step)) == 2, 100, f"step {step}")

    def records(self, towline, name):
        """Of each rank: what the file's copies hold, in their order, and then the file itself."""
        _, files = self.result(towline, self.inputs.with_name(f"out-{self.id}-{name}"))
        names = ([f"{name}.{rank}.before-restart-{n}" for n in (1, 2, 3)] + [f"{name}.{rank}"] for rank in range(2))
        first, second = ([list(map(int, files[each].split())) for each in own if each in files] for own in names)
        assert first == second
        return first


def steps(*ends):
    return [list(range(start + 1, end + 1)) for start, end in zip((0, *ends), ends, strict=False)]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", RELEASES_WITH_MARKERS)
def test_stored_jobs_with_markers_end_with_every_record(commit, old, new, hurry):
    shared = hurry.parent
    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        finished = MarkerJob(old, shared, "finished", "never")
        resuming = MarkerJob(old, shared, "resuming", 1, "--retries", 1)
        failing, failed = (MarkerJob(old, shared, name, 1) for name in ("failing", "failed"))
        for job in (resuming, failing, failed):
            job.await_checkpoint_of(old, 1)
        failed.pause_after("fail")
        old("wait", failed.id, status=1)
        old("wait", finished.id)
        before = finished.result(old, shared / "old-finished")
        if keeps_versions := commit != "e28670a":  # so its set has an earlier version, from a restart of its own
            resuming.pause_after("fail")
            wait_until(lambda: len(resuming.status(old)["incarnations"]) > 1, 100, "another try")
            resuming.pause_after(2)
            resuming.await_checkpoint_of(old, 2)
        old("drain", "local")
        waiting = MarkerJob(old, shared, "waiting", "never")
        supervisor.stop(Home(old.home))  # `down` would wait for sets that do not come
        uninstall(old)

        new("up")
        assert finished.result(new, shared / "new-finished") == before
        new("drain", "local", "--undo")
        resuming.pause_after(7)
        failing.pause_after(5)
        for job, step in ((resuming, 7), (failing, 5)):  # a process image now takes it through a restart
            job.await_checkpoint_of(new, step)
            new("hold", job.id)
            new("release", job.id)
        resuming.pause_after("never")
        failing.pause_after("fail")
        failed.pause_after("never")
        new("wait", resuming.id, waiting.id)
        new("wait", failing.id, status=1)

        restarts = (1, 2) if keeps_versions else (1,)
        assert resuming.records(new, "history") == steps(*restarts, STEPS)
        lost_by_release = commit == "7f5d46f"  # at its own restart, since it kept no version of a file in $TMPDIR
        assert resuming.records(new, "means") == steps(*restarts, STEPS)[lost_by_release:]
        assert resuming.records(new, "log") == steps(STEPS)
        assert resuming.records(new, "forcing") == []
        assert "NAME.before-restart-N" in new("history", resuming.id).stdout
        assert failing.records(new, "history") == steps(1, 5)
        assert waiting.records(new, "history") == steps(STEPS)

        failed_id = failed.id
        # The first release kept no checkpoint of a failed job.
        for options, ends in [([], [STEPS]), *[(["--from-checkpoint"], [1, STEPS])] * keeps_versions]:
            [failed.id] = json.loads(new("rerun", failed_id, "--json", *options).stdout)["jobs"]
            new("wait", failed.id)
            assert failed.records(new, "history") == steps(*ends)
