"""Signals and puts after lost work."""

from tests.known_issues.runner import known_issue
from tests.support.lab import site, trace, wait_until
from towline.client import Client


@known_issue("listing-marks-no-position", is_race=True)
def test_a_put_comes_after_the_file_that_ls_had_shown(start_lab, tmp_path):
    (shared := tmp_path / "shared").mkdir(), (inputs := tmp_path / "in").mkdir()
    (inputs / "params").write_text("old\n")
    lab = start_lab(trace(site("east"), site("west")), stores=1, gateways=1, shared=[str(shared)])
    script = f"[ ! -e {shared}/slow ] || sleep 10; cp params first; until [ -e STOP ]; do sleep 0.05; done; cat first"
    words = "submit", "-n", 1, "--checkpoint-every", "1h", "--", "sh", "-c", script
    job = lab.towline(*words, cwd=inputs).stdout.strip()
    with Client(lab.home) as client:
        wait_until(lambda: client.status(job).state == "running" and "first" in [each.name for each in client.ls(job)])
        (shared / "slow").touch(), (inputs / "STOP").touch(), (inputs / "params").write_text("new\n")
        lab.kill(lab.wait_for_pilot().id)
        client.put(job, [inputs / "params", inputs / "STOP"])
        client.wait([job], 60)
        return b"".join(client.logs(job)) == b"old\n"
