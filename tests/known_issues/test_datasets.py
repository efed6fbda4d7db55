"""A dataset that lies inside the input directory, as `data/era`."""

import subprocess

import pytest

from tests.known_issues.runner import known_issue
from tests.support.command import TOWLINE
from tests.support.lab import running_lab, site, trace


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with running_lab(tmp_path_factory.mktemp("datasets") / "lab", trace(site("east"), site("west")), stores=1) as lab:
        yield lab


@pytest.fixture
def here(tmp_path):
    for copy in (tmp_path / "in/data/era", tmp_path / "west/era"):
        copy.mkdir(parents=True), (copy / "rain").write_text("rain\n")
    return tmp_path / "in"


@pytest.fixture
def run(lab, here, tmp_path):
    with open(lab.home / "deployment.toml", "a") as file:
        file.write(f'\n[datasets.{tmp_path.name}]\neast = "{here}/data/era"\nwest = "{tmp_path}/west/era"\n')
    words = "run", "-n", 1, "--dataset", tmp_path.name, "--", "bash", "-ec"
    return lambda script: lab.towline(*words, script, cwd=here, check=False)


@known_issue("link-into-inner-dataset-dangles")
def test_a_relative_link_leads_into_it_wherever_the_job_is_fetched(lab, here, run, tmp_path):
    done = run("ln -s data/era/rain forcing; cat forcing")
    assert (done.returncode, done.stdout) == (0, "rain\n"), done.stderr
    lab.towline("fetch", "last", there := tmp_path / "far/away")
    assert (there / "forcing").is_symlink()
    return (there / "forcing").exists()


@known_issue("inner-datasets-parent-is-read-only")
def test_a_job_writes_in_a_parent_that_the_submitter_lacks(lab, here, run, tmp_path):
    job = f"{TOWLINE} run -n 1 --dataset {tmp_path.name} -- bash -ec 'mkdir -p data; cat data/era/rain > data/copy'"
    script = f"mount -t tmpfs none {here}; cd {here}; {job}; cat data/copy"  # only the submitter finds it empty
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    done = subprocess.run(command, env=lab.env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0 or "part of a dataset" in done.stderr, done.stderr
    return done.returncode == 0 and done.stdout == "rain\n"
