"""Runs the commands of docs/tutorial.md as they stand, and checks what the user's pages name.

The installation itself is left to test_install.py: here `~/towline-venv` leads to the Python that runs the tests.
"""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import click
import pytest

from tests.site.test_slurm import directory as directory
from tests.support.accounts import slurm_accounts
from tests.support.slurm import DEFAULTS, needs_slurm
from tests.support.sshd import needs_sshd
from towline import lab
from towline.cli.launcher_line import CannotHonour, TakesLauncherFlags, UnknownFlag, _words_of_flag
from towline.cli.main import towline

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
SECTIONS = [
    re.findall(r"```sh\n(.*?)```", section, re.S) for section in (ROOT / "docs/tutorial.md").read_text().split("\n## ")
]
INSTALL, LAB, CLUSTERS = SECTIONS[1:4]


class Account:
    def __init__(self, home, prefix=(), env=os.environ):
        self.home, self.prefix = home, prefix
        self.env = {**env, "HOME": str(home)}
        self.env.pop("TOWLINE_HOME", None)
        self.exports = ""
        home.mkdir()
        (home / "towline-venv").symlink_to(sys.prefix)

    def type(self, block):
        """What a block exports holds for later ones, as in one shell."""
        assert "example.org" not in block
        script = re.sub(r"(?m)^(sudo |python3 -m venv |\S*/pip ).*\n", "", block)
        command = [*self.prefix, "bash", "-ec", f"cd {shlex.quote(str(ROOT))}\n{self.exports}{script}"]
        done = subprocess.run(command, env=self.env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        assert done.returncode == 0, script + done.stdout + done.stderr
        self.exports += "".join(re.findall(r"(?m)^export .*\n", block))
        return done.stdout


def test_the_lab_part(tmp_path):
    user = Account(tmp_path / "user")
    try:
        printed = "".join(map(user.type, INSTALL + LAB))
    finally:
        lab.down(user.home / "lab")
    assert "from checkpoint" in printed and printed.endswith("identical\n")


@needs_slurm
@needs_sshd
def test_the_part_with_two_slurm_clusters(tmp_path, directory):
    """Slurm has its default settings, SMT and a partition of one hour."""
    six, compare, edit = CLUSTERS
    assert len(re.split(r"\n|&&|;", six.strip())) == 6
    with slurm_accounts(directory, settings=DEFAULTS) as (clusters, _, ssh):
        user = Account(tmp_path / "user", clusters["marlin"].prefix(), ssh.env(clusters["marlin"].env))
        for block in INSTALL:
            user.type(block)
        user.type(re.search(r"cat > .*\nEND\n", LAB[0], re.S)[0])
        said = user.type(f"cd ~/gyre\n{six}")
        assert said.count("test pilot: an MPI job of 3 ranks gave the right answer") == 2
        assert said.count("limits: the settings suit the partition") == 2
        assert user.type(compare) == "identical\n"
        user.type(edit)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_a_pages_links_lead_somewhere(page):
    for name, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / name if name else page
        assert target.exists()
        if anchor:
            headings = re.findall(r"(?m)^#+ (.*)", target.read_text())
            assert anchor in [re.sub(r"[^\w -]", "", each).lower().replace(" ", "-") for each in headings]


def is_sruns(flag):
    try:
        return _words_of_flag("srun", [flag, "1", "program"])
    except (UnknownFlag, CannotHonour):
        return False


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_a_pages_commands_and_options_exist(page):
    context = click.Context(towline)
    for line in re.findall(r"(?m)(?:`|^|^\$ |bin/)towline ([a-z][^`#|\n]*)", page.read_text()):
        command, words = towline, line.partition(" -- ")[0].split()
        while isinstance(command, click.Group) and words:
            command = command.get_command(context, words.pop(0))
        if command.name == "exec":  # the options are another program's
            continue
        known = {name for parameter in command.get_params(context) for name in parameter.opts} | {"--help"}
        if isinstance(command, TakesLauncherFlags):
            known |= {word for word in words if word.startswith("--") and is_sruns(word)}
        assert {word for word in words if word.startswith("--")} <= known, line


def test_the_reference_has_every_command():
    reference = (ROOT / "docs/commands.md").read_text()
    assert [name for name in towline.list_commands(click.Context(towline)) if f"`{name}" not in reference] == []


def test_operations_lists_every_format_at_its_version():
    listed = re.findall(r"\| (\d+)[^|]* \| `([\w.]+)` \|", (ROOT / "docs/operations.md").read_text())
    source = ROOT / "src/towline"
    assert set(listed) == {
        (version, ".".join([*file.relative_to(source).with_suffix("").parts, name]))
        for file in source.rglob("*.py")
        for name, version in re.findall(r"(?m)^(\w*VERSION|LEVEL) = (\d+)", file.read_text())
    }
