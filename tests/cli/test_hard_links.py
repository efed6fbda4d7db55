"""A fetch fails if a hard link from elsewhere cannot get the change to an input that the job then removed."""

from tests.cli.test_needs import status, submit, user  # noqa: F401
from tests.client.played import shell
from tests.support.lab import wait_until

LARGE = "for f in changed read own; do truncate -s 40M $f; done; mkdir ../far; ln changed read ../far"
CHANGE = "echo row | tee -a changed >> own; rm changed read own; echo 1 > result"


def test_run_writes_the_rest_and_names_the_file(user):  # noqa: F811
    shell(user.cwd, LARGE)
    said = user("run", "-n", 1, "--", "sh", "-c", CHANGE, status=1).stderr
    assert f"removed {user.cwd}/changed, which" in said
    assert [path.name for path in user.cwd.iterdir()] == ["result"]


def test_so_does_a_fetch_after_the_job_has_moved(user, tmp_path):  # noqa: F811
    shell(user.cwd, LARGE)
    [job] = submit(user, f"{CHANGE}; until ls {tmp_path}/go > /dev/null 2>&1; do sleep 0.1; done")
    wait_until(lambda: status(user, job)["state"] == "running" and "result" in user("ls", job).stdout)
    user("hold", job)
    (tmp_path / "go").touch()
    user("release", job)
    user("wait", job)
    assert f"removed {user.cwd}/changed, which" in user("fetch", job, ".", status=1).stderr
    assert (user.cwd / "result").exists()
    user("fetch", job, tmp_path / "elsewhere")


def test_a_symbolic_link_gets_the_change(user, tmp_path):  # noqa: F811
    shell(user.cwd, f"{LARGE}; ln -sf ../far/changed .")
    user("run", "-n", 1, "--", "sh", "-c", CHANGE)
    assert (tmp_path / "far/changed").stat().st_size == (40 << 20) + 4
