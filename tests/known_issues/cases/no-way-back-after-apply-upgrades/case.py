"""The next release is this one with a higher protocol level, as each real release has had."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from backups_sites import CONTROL, back_up, restore, say
from operators_sites import NotSetUp, run


def main(s):
    s.describe("a")
    s.add_all()
    job, digest = s.result()
    command = (s.home("a") / "towline").resolve()
    back_up(s)
    if not CONTROL:
        s.install_next_release()
        levels = Path(s.env["PYTHONPATH"], "towline/protocol/levels.py")
        levels.write_text(re.sub(r"(?m)^LEVEL = (\d+)", r"LEVEL = \1 + 1", levels.read_text()))
        s.tl("apply", show=True, must=True)
        s.tl("down", "--stay", home=s.home("a"), must=True)
        s.command, s.env = ["towline"], {}  # the earlier release is installed again
    restore(s)
    if not s.fetches(job, digest):
        raise NotSetUp("the earlier release does not serve the backup")
    with s.editing() as settings:
        settings["sites"]["a"]["node_limit"] = 2
    is_applied = not s.tl("apply", show=True).returncode
    say(
        "the command that cron runs is the earlier release's:",
        is_back := (s.home("a") / "towline").resolve() == command,
    )
    return is_applied and is_back


run(main)
