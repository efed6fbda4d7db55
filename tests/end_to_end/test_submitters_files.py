"""A job gets the submitter's files, Python and settings, or fails and names them. It never gets the site's unawares."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.end_to_end.test_installed_programs import HOST, build, lab, run, top, write
from tests.end_to_end.test_left_behind import submitter_has
from tests.programs.test_resolve import script
from tests.support.scenario import LabJob

__all__ = ["lab", "run", "top"]

PYTHON = "/usr/bin/python3"
TUNED = "try:\n    from {} import DRAG\nexcept ImportError:\n    DRAG = 1\nprint(DRAG)\n"
READER = """#include <stdio.h>
#include <stdlib.h>
int main(void) {
    char name[4096], word[64];
    for (int i = 0; i < 2; i++) {
        fscanf(fopen("name", "r"), "%s", name);
        fscanf(fopen(name, "r"), "%63s", word);
        while (access(getenv("HURRY"), 0)) usleep(99999);
    }
}"""


def seen_as(mine, path):
    """A prefix for `towline`, with which the submitter alone sees `mine` at `path`."""
    return ["unshare", "-rm", "sh", "-c", f'mount --bind {mine} {path} && exec "$@"', "-"]


def make_environment(path):
    subprocess.run([PYTHON, "-m", "venv", "--without-pip", path], check=True)
    (next(path.glob("lib/*/site-packages")) / "tuning.py").write_text("DRAG = 7")


def test_a_sites_file_stands_in_only_if_it_is_shown_to_be_the_submitters(lab, run, top):
    data, mine = lab.shared / top.name, top / "mine"
    write(data, {"equal": "same\n", "stale": "old\n", "extra": ""})
    write(mine, {"equal": "same\n", "stale": "new\n"})
    prefix, read = seen_as(mine, data), ["--", "sh", "-c", "cat $(cat name)"]
    write(top, {"in/name": f"{data}/equal"})
    assert run(*read, prefix=prefix) == "same\n"
    write(top, {"in/name": f"{data}/stale"})
    assert f"{data}/stale, which the program reads, differs" in run(*read, prefix=prefix, fails=True)
    assert run("--env", f"TOWLINE_WRITABLE={data}", *read, prefix=prefix) == "old\n"
    write(top, {"in/name": str(data).removeprefix("/")})
    built = ["--", "sh", "-c", "cat /$(cat name)/stale"]
    assert f"--bring {data}/stale," in run(*built, prefix=prefix, fails=True)
    assert f"--bring {data}," in run("--", "sh", "-c", f"ls {data}", prefix=prefix, fails=True)


def test_a_file_system_that_the_site_shares_serves_though_it_has_changed_since_the_submission(lab, run, top):
    write(data := lab.shared / top.name, {"forcing": "shared\n"})
    write(top, {"in/name": str(data).removeprefix("/")})
    options = ["--env", f"TOWLINE_WRITABLE={data}/new", "--before", "touch /$(cat name)/new"]
    assert run(*options, "--", "sh", "-c", "cat /$(cat name)/forcing") == "shared\n"


def test_a_listing_of_a_folder_that_went_in_part_is_true_or_fails_and_imports_still_work(run, top):
    listing = "import os, helper; print(*sorted(set(os.listdir(os.path.dirname(__file__))) - {'__pycache__'}))"
    write(top, {"code/total.py": listing, "code/helper.py": "", "code/plain.py": "import helper", "code/obs.csv": "1"})
    assert run("--", PYTHON, top / "code/total.py") == "helper.py obs.csv plain.py total.py\n"
    write(top, {"code/old-runs/obs.csv": "2"})
    assert f"--bring {top}/code," in run("--", PYTHON, top / "code/total.py", fails=True)
    finders = "import importlib.metadata as m, pkgutil; list(m.distributions()); list(pkgutil.iter_modules())"
    write(top, {"code/plain.py": f"import helper; {finders}; print('ran')"})
    assert run("--", PYTHON, top / "code/plain.py") == "ran\n"


def test_a_program_that_lists_the_folder_of_its_libraries_sees_all_of_it(run, top):
    build(top, "build/libone.so", "int one;", "-shared")
    source = (
        '#include <glob.h>\nint main() { glob_t g = {0}; glob("../build/*.csv", 0, 0, &g); printf("%d", g.gl_pathc); }'
    )
    build(top, "build/count", source, "-Lbuild", "-lone", "-Wl,-rpath,$ORIGIN")
    write(top, {"build/obs.csv": "1"})
    assert run("--", top / "build/count") == "1"
    os.truncate(top / "build/obs.csv", 1 << 30)
    assert f"--bring {top}/build," in run("--", top / "build/count", fails=True)


def test_what_stays_behind_in_a_brought_folder_is_listed(run, top):
    write(top, {"kit/libya.a": "depths\n", "kit/libm.a": "!<arch>\n"})
    assert run("--bring", top / "kit", "--", "sh", "-c", "cd ../kit; echo *; cat liby*") == "libm.a libya.a\ndepths\n"


def test_a_namespace_package_on_pythonpath_travels(run, top, monkeypatch):
    write(top, {"code/tide/physics/local.py": "DRAG = 7", "in/m.py": TUNED.format("tide.physics.local")})
    monkeypatch.setenv("PYTHONPATH", str(top / "code"))
    assert run("--", PYTHON, "m.py") == "7\n"


def test_a_python_that_a_script_chooses_is_never_replaced_by_the_sites(run, top):
    make_environment(top / "home/.env")
    write(top, {"in/m.py": TUNED.format("tuning")})
    assert run("--", "sh", "-c", 'PATH="$HOME"/.env/bin:$PATH; python3 m.py') == "7\n"
    unseen = ["--", "sh", "-c", "n=env; PATH=$HOME/.$n/bin:$PATH; python3 m.py"]
    assert f"--bring {top}/home/.env/bin/python3," in run(*unseen, fails=True)
    assert run("--bring", top / "home/.env/bin/python3", *unseen) == "7\n"


def test_a_wrapper_that_sets_variables_or_options_for_python_runs(run, top):
    write(top, {"stack/modules/tuning.py": "DRAG = 7", "in/m.py": TUNED.format("tuning") + "print(__debug__)"})
    script(top / "stack/python3", f'#!/bin/sh\nPYTHONPATH={top}/stack/modules exec {PYTHON} -O "$@"\n'.encode())
    assert run("--", top / "stack/python3", "m.py") == "7\nFalse\n"


def test_a_login_file_that_the_job_reaches_is_the_submitters_or_fails_it(run, top):
    write(top, {"home/.bash_profile": "if [ -f ~/.bashrc ]; then . ~/.bashrc; fi\n", "home/.bashrc": "DRAG=7\n"})
    assert run("--", "bash", "-c", "source ~/.bash_profile; echo $DRAG") == "7\n"
    (top / "home/.bashrc").chmod(0o600)
    prefix = ["sh", "-c", 'umask 022; exec "$@"', "-"]
    assert f"--bring {top}/home/.bashrc," in run("--", "bash", "-c", "cd; . ./.bashrc", fails=True, prefix=prefix)


def test_the_account_has_the_submitters_home(run, top):
    write(top, {"passwd": f"oceanographer:x:0:0::{top}/home:/bin/sh\n"})
    build(top, "in/model", "#include <pwd.h>\nint main(void) { puts(getpwuid(getuid())->pw_dir); }")
    printed = run("--", "bash", "-c", "./model; echo ~oceanographer", prefix=seen_as(top / "passwd", "/etc/passwd"))
    assert printed.split() == [str(top / "home")] * 2


def test_with_the_sites_software_a_job_keeps_its_own_search_paths(run, top, monkeypatch):
    build(top, "lib/libplug.so", "int factor(void) { return 2; }", "-shared")
    build(top, "in/model", HOST)
    (top / "bin").mkdir()
    build(top, "bin/tide", 'int main(void) { puts("tide"); }', "-l:libmpich.so.12")
    write(top, {"py/tuning.py": "DRAG = 7", "in/m.py": TUNED.format("tuning")})
    for name, folder in (("LD_LIBRARY_PATH", "lib"), ("PYTHONPATH", "py")):
        monkeypatch.setenv(name, str(top / folder))
    monkeypatch.setenv("PATH", f"{top}/bin:{os.environ['PATH']}")
    steps = f"./model lib%s.so; {PYTHON} m.py; tide"
    assert run("--software", "site", "--bring", top / "lib", "--", "sh", "-c", steps) == "42\n7\ntide\n"


def test_with_the_sites_software_a_brought_folder_of_the_system_is_there(run):
    prefix = submitter_has("/usr/share/misc", "mkdir obs; touch obs/1")
    assert (
        run("--software", "site", "--bring", "/usr/share/misc/obs", "--", "ls", "/usr/share/misc/obs", prefix=prefix)
        == "1\n"
    )


@pytest.mark.parametrize(
    ("kind", "software"), [("data", "mine"), ("data", "site"), ("tool", "mine"), ("tool", "site"), ("script", "site")]
)
def test_a_sites_file_among_its_software_must_not_change_over_a_move(lab, top, kind, software):
    path = lab.shared / top.name / "site-packages/bin/table"
    path.parent.mkdir(parents=True)
    write(top, {"in/name": str(path), "old": "1\n", "new": "2\n"})
    if kind == "tool":
        for name, number in (("old", 1), ("new", 2)):
            build(top, name, f'int main(void) {{ puts("{number}"); }}')
        script(top / "in/go", b'#!/bin/sh\n$(cat name); until [ -e "$HURRY" ]; do sleep 0.1; done; $(cat name)\n')
    elif kind == "script":
        script(
            top / "in/go", b'#!/bin/sh\ncat $(cat name); until [ -e "$HURRY" ]; do sleep 0.1; done; cat $(cat name)\n'
        )
    else:
        build(top, "in/go", READER)
    script(path, (top / "old").read_bytes())
    job = LabJob(lab, top / "in", 1, ["./go"], hurry := lab.shared / f"hurry-{top.name}", "--software", software)
    job.suffer(
        lambda pilot: (script(top / "x", (top / "new").read_bytes()), shutil.move(top / "x", path), lab.kill(pilot))
    )
    hurry.touch()
    lab.towline("wait", job.id, check=False)
    assert f"{path}, which the program reads, differs" in lab.towline("status", job.id).stdout


def test_a_library_that_was_opened_by_a_relative_name_does_not_fail_a_move(lab):
    """The inputs lie outside /tmp, or the survey would know that the old node's directory never existed."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        top = Path(name)
        build(top, "in/libplug.so", "int factor(void) { return 2; }", "-shared")
        wait = 'while (access(getenv("HURRY"), 0)) usleep(99999);\n    printf('
        build(top, "in/model", HOST.replace("    printf(", wait), "-include", "stdlib.h")
        job = LabJob(
            lab,
            top / "in",
            1,
            ["./model", "./lib%s.so"],
            lab.shared / "hurry-relative",
            "--env",
            f"TOWLINE_WRITABLE={lab.shared}",
        )
        job.suffer(lab.kill)
        assert job.finish(top / "out")[1] == "42\n"


def test_a_private_key_among_the_inputs_leaves_only_on_purpose(run, top):
    write(top, {"in/crash.key": "*KEYWORD\n" * 20})
    run("--", "true")
    kind = "PRIVATE KEY"
    write(top, {"in/deploy": f"-----BEGIN {kind}-----\n{'A' * 64}\n-----END {kind}-----\n"})
    assert f"{top}/in/deploy is among the inputs, and holds a private key" in run("--", "true", fails=True)
    run("--bring", "deploy", "--", "true")


def test_a_brought_folder_shows_the_submitters_times_modes_and_links(run, top):
    write(top, {"kit/new/a": "1", "kit/old/deep/b": "22", "single/file": ""})
    (top / "kit/latest").symlink_to(top / "kit/new")
    (top / "kit/out").symlink_to(top / "single/file")
    (top / "kit/alias").symlink_to("latest")
    os.link(top / "kit/new/a", top / "kit/twin")
    (top / "kit/old").chmod(0o750)
    for age, name in enumerate(("kit/old", "kit/new", "kit/latest", "single", "kit/out"), 1):
        os.utime(top / name, (age * 1e8, age * 1e8), follow_symlinks=False)
    look = "cd ../kit; stat -c '%n %a %h %Y' old new latest out twin; stat -c '%a %Y' ../single; readlink latest alias"
    look += "; ls -t; stat -c %s latest; [ twin -ef new/a ]; echo $?; stat -c %m /dev/shm"
    stock = subprocess.check_output(["sh", "-c", look], cwd=top / "in", text=True)
    assert run("--bring", top / "kit", "--bring", top / "single/file", "--", "sh", "-c", look) == stock


@pytest.mark.parametrize("software", ["mine", "site"])
def test_a_result_below_a_cache_fails_the_job_though_its_folder_is_missing_and_a_known_cache_does_not(
    run, top, software
):
    def save_in(folder):
        steps = f"mkdir -p {top}/home/{folder}; (: > {top}/home/{folder}/x); true"
        return ["--software", software, "--", "sh", "-c", steps]

    assert run(*save_in(".cache/fontconfig")) == run(*save_in(".config/matplotlib")) == ""
    for folder in (".cache/results", ".config/results"):
        assert f"tried to change {top}/home/{folder}," in run(*save_in(folder), fails=True)


def test_a_change_to_a_brought_file_is_refused_with_a_remedy_that_works(run, top):
    write(top, {"kit/stamp": "", "kit/compiled/v1.12/a.ji": ""})
    script = "(: >> ../kit/compiled/v1.12/a.ji) 2>&-; (echo 1 >> ../kit/stamp) 2>&-; true"
    words = ["--bring", top / "kit", "--", "sh", "-c", script]
    for named in ([], ["--env", f"TOWLINE_WRITABLE={top}/kit"]):
        refused = run(*named, *words, fails=True)
        assert f"{top}/kit/stamp" in refused and "It went with the job" in refused
    (top / "in/stamp").symlink_to("../kit/stamp")
    run(*words)
    assert (top / "kit/stamp").read_text() == "1\n"


def test_a_shared_file_may_be_replaced_by_one_with_an_older_time(lab, run, top):
    write(data := lab.shared / top.name, {"forcing/wind": "first\n", "new/wind": "the second\n"})
    os.utime(data / "new/wind", (0, 0))
    write(top, {"in/name": f"{data}/forcing/wind"})
    job = lab.towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={data}/new", "--", "sh", "-c",
        f"until [ -e {data}/new/go ]; do sleep 0.1; done; cat $(cat name)", cwd=top / "in").stdout.strip()  # fmt: skip
    (data / "new/wind").rename(data / "forcing/wind")
    (data / "new/go").touch()
    lab.towline("wait", job)
    assert lab.towline("logs", job).stdout == "the second\n"


def test_an_interpreter_that_is_brought_runs_in_the_place_of_the_sites(run, top, monkeypatch):
    build(top, "r/bin/Rscript", 'int main(void) { puts("mine"); }')
    monkeypatch.setenv("PATH", f"{top}/r/bin:{os.environ['PATH']}")
    assert run("--bring", top / "r", "--", "Rscript") == "mine\n"
    assert run("--software", "site", "--bring", top / "r", "--", top / "r/bin/Rscript") == "mine\n"


@pytest.mark.parametrize("software", ["mine", "site"])
def test_import_never_misses_a_folder_that_stayed_behind(lab, run, top, software):
    main = (
        "import importlib, sys\ntry: print(importlib.import_module(sys.argv[1]).K)\nexcept ImportError: print('none')"
    )
    files = {"code/main.py": main, "code/runs/base/config.py": "K = 1", "code/runs/high-res/config.py": "K = 2"}
    write(top, files)
    write(lab.shared / top.name, files)
    command = ["--software", software, "--", PYTHON]
    assert f"--bring {top}/code/runs/high-res" in run(
        *command, top / "code/main.py", "runs.high-res.config", fails=True
    )
    assert run(*command, top / "code/main.py", "runs.low-res.config") == "none\n"
    assert run(*command, lab.shared / top.name / "code/main.py", "runs.high-res.config") == "2\n"


def test_packages_of_any_name_are_listed_and_the_librarys_own_tries_fail_nothing(run, top):
    main = "import copy, pickle, pkgutil, runs; print(*(each.name for each in pkgutil.iter_modules(runs.__path__)))"
    packages = {f"code/runs/{name}/__init__.py": "" for name in ("2020", "base", "high-res")}
    write(top, {"code/main.py": main, "code/org/notes": "", **packages})
    assert run("--", PYTHON, top / "code/main.py") == "2020 base high-res\n"
