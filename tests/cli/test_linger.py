"""What a user sees of processes that a job leaves in the background."""

import json

MONITOR = "(while :; do sleep 0.1; done) >/dev/null 2>&1 &"


def status_of(towline):
    return json.loads(towline("status", "last", "--json").stdout)


def test_one_that_outlasts_the_limit_fails_the_job_once_and_its_files_come_back(towline):
    options = ["--linger", "1s", "--retries", 2]
    towline("submit", "-n", 1, *options, "--", "sh", "-c", f"echo made > result; {MONITOR}")
    done = towline("wait", "last", status=1)
    towline("fetch", "last", ".")
    assert "still ran in the background 1 s after" in done.stderr and "--linger 0" in done.stderr
    assert (towline.cwd / "result").read_text() == "made\n"
    assert len(status_of(towline)["incarnations"]) == 1


def test_one_that_is_killed_on_request_is_named_in_the_history_and_not_in_the_reason(towline):
    monitor = """perl -e '$0 = "watcher"; mkdir "up"; sleep' >&- 2>&- & until [ -e up ]; do sleep 0.1; done"""
    towline("submit", "-n", 1, "--linger", "0", "--", "sh", "-c", monitor)
    towline("wait", "last")
    assert status_of(towline)["reason"] is None
    assert "watcher still ran in the background" in towline("history", "last").stdout


def test_the_wait_does_not_count_towards_the_time_limit(towline):
    script = "(sleep 12; echo made > late) >/dev/null 2>&1 &"
    towline("run", "-n", 1, "--max-time", "8s", "--", "sh", "-c", script)
    assert (towline.cwd / "late").read_text() == "made\n"


def test_the_options_of_the_restart_markers_are_refused_with_the_upgrade_step(towline):
    for option in ("--restart-marker", "--markers-per-rank", "--marker-ranks", "--restart-files"):
        refused = towline("submit", "-n", 1, "--checkpoint", "files", option, "1", "--", "true", status=2)
        assert f"{option} has been removed" in refused.stderr and "docs/legs.md" in refused.stderr
    (towline.cwd / "job.toml").write_text('command = "true"\nranks = 1\nrestart_marker = "done"\n')
    assert "line 3: `restart_marker` has been removed" in towline("submit", "job.toml", status=1).stderr


def test_run_names_what_was_killed_since_its_history_may_be_gone(towline):
    done = towline("run", "-n", 1, "--", "sh", "-c", "sleep 9999 &")
    assert "sleep still ran in the background" in done.stderr
