"""Installs released commits, and drives jobs through their commands and through this checkout's."""

import fcntl
import itertools
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.lab import site
from tests.support.scenario import files_of

RELEASES_WITH_MARKERS = ["e28670a", "7f5d46f", "eda2cb8"]
RELEASES = [*RELEASES_WITH_MARKERS, "1d6c495b", "deaa6be6", "27477069"]
ROOT = Path(__file__).parents[2]


def cache_of_all_workers(tmp_path_factory):
    base = tmp_path_factory.getbasetemp()
    return (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / "releases"


def install_release(commit, directory, cache):
    """Returns its `towline`. It is built once in `cache`, and put in `directory`, which a test may delete."""
    cache.mkdir(exist_ok=True)
    built = cache / commit
    with open(cache / f"{commit}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (built / "venv/bin/towline").exists():
            _build(commit, built)
    shutil.copytree(built / "venv", directory, symlinks=True, copy_function=_link_or_copy)
    command = directory / "bin/towline"
    script = command.read_text().replace(str(built / "venv"), str(directory))
    command.unlink()
    command.write_text(script)
    command.chmod(0o755)
    return command


def _link_or_copy(source, target):
    """Each link moves a file's change time, so the libraries that ranks load must not be shared with other tests."""
    package = source.partition("/site-packages/")[2]
    (os.link if package and not package.startswith("towline/_native/") else shutil.copy2)(source, target)


def _build(commit, directory):
    (source := directory / "source").mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "-C", ROOT, "archive", commit], stdout=subprocess.PIPE, check=True)
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory / "venv"], check=True)
    pip = [sys.executable, "-m", "pip", "--python", directory / "venv/bin/python"]
    subprocess.run([*pip, "install", "--quiet", source], check=True)


def uninstall(old):
    shutil.rmtree(old.program.parents[1])


def write_trace(path):
    """Three sites of six slots."""
    sites = [site(name, node_limit=3) for name in ("kestrel", "marlin", "osprey")]
    links = [
        {"between": [one["name"], other["name"]], "rtt_ms": 4, "jitter_ms": 0, "bytes_s": 400e6}
        for one, other in itertools.combinations(sites, 2)
    ]
    path.write_text(json.dumps({"name": "upgrade", "horizon_s": 3600, "sites": sites, "links": links}))
    return path


class Job:
    def __init__(self, towline, inputs, ranks, command, *options):
        self.inputs, self.ranks, self.command = inputs, ranks, command
        inputs.mkdir(exist_ok=True)
        submitted = towline("submit", "--json", "--input", inputs, "-n", ranks, *options, "--", *command)
        [self.id] = json.loads(submitted.stdout)["jobs"]

    def status(self, towline):
        return json.loads(towline("status", self.id, "--json").stdout)

    def has_checkpoint_after(self, towline, epoch):
        status = self.status(towline)
        assert status["state"] != "failed", status["reason"]
        return any(checkpoint["epoch"] > epoch for checkpoint in status["checkpoints"])

    def result(self, towline, directory):
        towline("fetch", self.id, directory)
        return towline("logs", self.id).stdout, files_of(directory)
