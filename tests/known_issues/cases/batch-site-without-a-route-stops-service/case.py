"""Adds a site with `--daemons batch` whose compute nodes have no way out. It needs Slurm and sshd. CONTROL=1: `--via`."""

import subprocess
import sys
import tempfile
from pathlib import Path

from small_lab import CONTROL, run

sys.path.insert(0, str(Path(__file__).resolve().parents[4]))


def main():
    from tests.install.test_add_site import Admin
    from tests.support.accounts import slurm_accounts

    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as top,
        slurm_accounts(Path(top)) as (clusters, _, ssh),
    ):
        admin = Admin(Path(top), clusters["marlin"].prefix(), ssh.env(clusters["marlin"].env))
        admin.run("add-site", "kestrel", "--ssh", "kestrel", "--no-pilot")
        admin.run("status")
        towline = [*admin.prefix, admin.python, "-m", "towline"]
        options = {"env": admin.env, "cwd": admin.work, "stdin": subprocess.DEVNULL, "text": True}
        words = ["add-site", "marlin", "--ssh", "marlin", "--no-pilot", "--daemons", "batch"]
        words += ["--via", "ssh marlin"] * CONTROL
        with subprocess.Popen(towline + words, stderr=subprocess.PIPE, **options) as adding:
            for line in adding.stderr:
                print(line, end="", flush=True)
                if "kestrel: restarted" in line:
                    break
            is_served = subprocess.run([*towline, "status"], **options).returncode == 0
            adding.terminate()
        return is_served


run(main)
