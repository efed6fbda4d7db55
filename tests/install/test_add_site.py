"""A deployment's life through `add-site` and `apply`, with a real sshd and Slurm, while one job runs throughout."""

import json
import shutil
import subprocess
import sys

import pytest

from tests.site.test_slurm import directory as directory
from tests.support.accounts import slurm_accounts
from tests.support.lab import wait_until
from tests.support.slurm import needs_slurm
from tests.support.sshd import needs_sshd
from towline.host.home import Home

GATED = "#!/bin/bash\nmark=$RANDOM$RANDOM\necho $mark\nuntil [ -e go ]; do sleep 0.2; done\necho $mark\n"


class Admin:
    def __init__(self, directory, prefix, env):
        self.home, self.work, self.prefix, self.python = directory / "admin", directory / "work", prefix, sys.executable
        self.env = {**env, "TOWLINE_HOME": str(self.home), "HOME": str(directory)}
        self.file = self.home / "deployment.toml"
        self.work.mkdir()

    def run(self, *words, status=0):
        command = [*self.prefix, self.python, "-m", "towline", *words]
        options = {"env": self.env, "cwd": self.work, "stdin": subprocess.DEVNULL}
        done = subprocess.run(command, capture_output=True, text=True, **options)
        assert done.returncode == status and "Traceback" not in done.stderr, done.stdout + done.stderr
        return done

    def fails(self, *words):
        return self.run(*words, status=1).stderr

    def job(self, name):
        return next(job for job in json.loads(self.run("status", "--json").stdout) if job["name"] == name)

    def apply(self):
        return self.run("apply").stderr.replace("towline: ", "").splitlines()


@needs_slurm
@needs_sshd
@pytest.mark.timeout(1200)
def test_sites_are_added_edited_and_upgraded_around_a_job_and_failures_change_nothing(directory):
    with slurm_accounts(directory, nodes=1, outbound_only=["marlin"]) as (clusters, servers, ssh):
        admin = Admin(directory, clusters["marlin"].prefix(), ssh.env(clusters["marlin"].env))
        homes = {name: server.home / f"towline-{name}" for name, server in servers.items()}

        def supervisors():
            return [file.read_text() for home in homes.values() for file in home.glob("run/supervisor-*.pid")]

        assert "Could not resolve" in admin.fails("add-site", "kestrel", "--ssh", "kestrle")
        assert not admin.file.exists()
        admin.run("add-site", "kestrel", "--ssh", "kestrel", "--no-pilot")
        (admin.work / "gated").write_text(GATED)
        (admin.work / "gated").chmod(0o755)
        admin.run("submit", "-n", "1", "--name", "first", "--", "./gated")
        mark = wait_until(
            lambda: admin.run("checkpoint", "1") and admin.run("logs", "1").stdout, 300, "the job's start"
        )

        add_marlin = "add-site", "marlin", "--ssh", "marlin", "--no-pilot"
        before = admin.file.read_text(), supervisors()
        with servers["kestrel"].logins_expired():
            assert "login has expired" in admin.fails(*add_marlin)
        (python := directory / "python").write_text(  # which gives way half way through the installation
            f'#!/bin/sh\n[ "$2" = -c ] || {{ echo Disk quota exceeded >&2; exit 1; }}\n'
            f'{sys.executable} "$@" | sed "s,finds python .*,finds python $0,"\n'
        )
        python.chmod(0o755)
        assert "Disk quota exceeded" in admin.fails(*add_marlin, "--python", python)
        assert "no partition lwo; it has low" in admin.fails(*add_marlin, "--partition", "lwo")
        assert "store-marlin-0 did not start" in admin.fails(*add_marlin, "--store", "/dev/null/store")
        assert (admin.file.read_text(), supervisors()[:1]) == before

        assert "its ports are closed, so it dials out" in admin.run(*add_marlin).stderr
        assert len([each for each in (homes["marlin"] / "releases").iterdir() if not each.is_symlink()]) == 1
        for name, home in homes.items():
            keys = [file for file in (home / "credentials").iterdir() if file.name != "authority.crt"]
            assert keys and all(name in file.name and file.stat().st_mode & 0o077 == 0 for file in keys)
        before = admin.file.read_text(), supervisors()
        admin.run(*add_marlin)
        assert (admin.file.read_text(), supervisors()) == before

        admin.file.write_text(before[0].replace("state/marlin/store", "/dev/null/store"))
        assert "run again with their earlier settings" in admin.fails("apply")
        assert Home(homes["marlin"]).file.read_text() == before[0]
        admin.file.write_text(before[0].replace('[sites."kestrel"]\n', '[sites."kestrel"]\nmax_pilots = 7\n'))
        assert admin.apply() == ["marlin: unchanged", "kestrel: restarted"]
        assert Home(homes["marlin"]).file.read_text() == admin.file.read_text()

        admin.run("submit", "-n", "1", "--name", "held", "--", "./gated")
        admin.run("hold", "2")
        admin.python = next_release(homes["marlin"], directory / "next")
        with servers["marlin"].logins_expired():
            assert "login has expired" in admin.fails("apply")
        assert admin.apply()[-2:] == ["marlin: upgraded", "kestrel: upgraded"]
        (admin.work / "go").touch()
        admin.run("put", "1", "go")
        admin.run("wait", "1")
        assert admin.run("logs", "1").stdout == 2 * mark
        assert sorted(admin.job("first")["checkpoints"][-1]["sites"]) == ["kestrel", "marlin"]
        assert admin.job("held")["held"]


def next_release(site_home, directory):
    """An installation with no checkout behind it, whose clients today's daemons refuse."""
    shutil.copytree((site_home / "towline").resolve().parent, directory, symlinks=True)
    (handshake,) = directory.glob("lib/*/site-packages/towline/net/handshake.py")
    handshake.write_text(handshake.read_text().replace("\nWIRE_VERSION = ", "\nWIRE_VERSION = 1 + "))
    return directory / "bin/python"
