"""Random scripts over links, renames and absolute paths leave the same files under `towline run` as under mpiexec."""

import os
import random
import shutil
import stat
import subprocess

import pytest

from tests.support.command import Command, run_stock

SEEDS = range(int(os.environ.get("TOWLINE_PATH_SEEDS", "8")))
STEPS = 120

FILES = ["real/run/a", "real/run/d/b", "real/run/d/e/c", "archive/spinup", "archive/old", "shared/x", "shared/sub/y"]
LINKS = {
    "logical": "real",
    "archive/latest": "spinup",
    "shared/back": "../real/run/d",
    "shared/further": "../archive/old",
    "real/run/restart": "../../archive/spinup",
    "real/run/same": "TOP/archive/latest",
    "real/run/INPUT": "../../shared",
    "real/run/d/deep": "TOP/shared/sub",
    "real/run/own": "TOP/logical/run/d/b",
    "real/run/inner": "d/e",
    "real/run/later": "../../archive/new",
    "real/run/loop": "loop",
}
# Each stays among the submitted files whatever has become of the links, so no step is refused.
STARTS = ["", "", "", "./", "$PWD/", "$TOP/real/run/", "../run/", "$TOP/logical/run/", "$TOP/shared/", "../../shared/"]
DIRECTORIES = ["", "", "", "", "d/", "d/e/", "INPUT/", "INPUT/sub/", "inner/", "d/deep/", "back/", "n/", "sub/"]
NAMES = [
    "a",
    "b",
    "c",
    "x",
    "y",
    "d",
    "e",
    "n",
    "m",
    "sub",
    "restart",
    "same",
    "own",
    "later",
    "inner",
    "INPUT",
    "loop",
]
TARGET_FILES = ["$TOP/archive/spinup", "../../archive/old", "$TOP/archive/latest", "$TOP/archive/new"]


def build(top):
    for name in FILES:
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / name).write_text(f"{name} 600\n")
    for name, text in LINKS.items():
        (top / name).symlink_to(text.replace("TOP", str(top)))
    (top / "archive/bystander").write_text("never named\n")
    (top / "real/run/twin").hardlink_to(top / "real/run/a")
    for name in ("real/run/a", "real/run/d/b", "archive/spinup"):  # these show whether a file kept its inode
        (top / f"witness-{name.replace('/', '-')}").hardlink_to(top / name)


def random_script(rng):
    def path():
        return rng.choice(STARTS) + rng.choice(DIRECTORIES) + rng.choice(NAMES)

    def content():
        return rng.choice(TARGET_FILES) if rng.random() < 0.1 else path()

    def absolute():
        return rng.choice(["$PWD/", "$TOP/real/run/", "$TOP/shared/"]) + rng.choice(DIRECTORIES) + rng.choice(NAMES)

    steps = [
        lambda n: f"echo {n} > {content()}",
        lambda n: f"echo {n} >> {content()}",
        lambda n: f"echo {n} > t; mv -T t {path()}",
        lambda n: f"sed -i s/600/{n}/ {path()}",
        lambda n: f"truncate -c -s {n} {content()}",
        lambda n: f"cat {content()}",
        lambda n: f"cat {content()}",
        lambda n: f"rm {path()}",
        lambda n: f"rm -rf {path()}",
        lambda n: f"mkdir -p {path()}",
        lambda n: f"move {path()} {path()}",
        lambda n: f"ln -sfT {absolute()} {path()}",
        lambda n: f"ln -sfT {rng.choice(DIRECTORIES)}{rng.choice(NAMES)} {path()}",
        lambda n: f"p={path()}; test ! -L $p && ln -T $p {path()}",
        lambda n: f"chmod {rng.choice([700, 750, 755])} {content()}",
        lambda n: f"readlink {path()}; p={content()}; test -e $p && realpath $p",
        lambda n: f"stat -c %F {path()}; test -e {content()}",
        lambda n: f"(cd {path()} && pwd && pwd -P && ls)",
        lambda n: f"ls {path()}/",
    ]
    # A relative link that climbs would lead out of the submitted files from another place, so those are not moved.
    lines = ['move() { test -z "$(find "$1" -lname "../*")" && mv -T "$1" "$2"; }']
    lines += [f"{{ {rng.choice(steps)(number)}; }} 2> /dev/null; echo {number}: $?" for number in range(STEPS)]
    return "\n".join(lines) + "\n"


def describe(top):
    found, first_names = {}, {}
    for path in sorted(top.rglob("*")):
        status = path.lstat()
        if stat.S_ISREG(status.st_mode):
            found[path] = oct(status.st_mode), path.read_bytes(), first_names.setdefault(status.st_ino, path)
        else:
            found[path] = os.readlink(path) if path.is_symlink() else oct(status.st_mode)
    return found


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_script_leaves_the_same_files_as_under_mpiexec(shared_home, tmp_path, seed):
    top, script = tmp_path / "top", random_script(random.Random(seed))
    run, argv = top / "logical/run", ["bash", "-c", f"TOP={top}\n{script}"]
    build(top)
    expected = run_stock(run, 1, argv), describe(top)
    subprocess.run(["chmod", "-R", "u+rwx", top], check=True)
    shutil.rmtree(top)
    build(top)
    towline = Command(shared_home, run)
    stdout = towline("run", "-n", 1, "--", *argv, PWD=str(run), XDG_STATE_HOME=str(tmp_path / "state")).stdout
    assert stdout == expected[0]
    assert describe(top) == expected[1]


def seen_through_links(directory, depth=4):
    """What can be read by each path of a few names."""
    seen = {}
    for path in directory.iterdir():
        if os.path.isdir(path):
            seen[path.name] = seen_through_links(path, depth - 1) if depth else "a directory"
        elif os.path.exists(path):
            seen[path.name] = path.read_bytes()
    return seen


@pytest.mark.parametrize("seed", SEEDS)
def test_a_fetch_to_elsewhere_reads_as_the_directory_after_mpiexec_and_changes_no_target(shared_home, tmp_path, seed):
    top, script = tmp_path / "top", random_script(random.Random(1000 + seed))
    run, argv = top / "logical/run", ["bash", "-c", f"TOP={top}\n{script}"]
    build(top)
    run_stock(run, 1, argv)
    expected = seen_through_links(run)
    shutil.rmtree(top)
    build(top)
    before, towline = describe(top), Command(shared_home, run)
    env = {"PWD": str(run), "XDG_STATE_HOME": str(tmp_path / "state")}
    towline("run", "-n", 1, "--output", tmp_path / "far/out", "--", *argv, **env)
    assert seen_through_links(tmp_path / "far/out") | {"outside": None} == expected | {"outside": None}
    assert describe(top) == before
