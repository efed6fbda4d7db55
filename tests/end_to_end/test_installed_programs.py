"""A job finds the submitter's plug-ins, data and settings where they were, or fails. No site can see `installed`."""

import json
import os
import shutil
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.programs.test_resolve import compile_c, script
from tests.support.command import TOWLINE
from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob

# Loads the plug-in that its argument names, if there is one.
HOST = r"""
#include <dlfcn.h>
#include <stdio.h>
int main(int count, char **words) {
    char name[4096];
    snprintf(name, sizeof name, words[1], "plug");
    void *plugin = dlopen(name, RTLD_NOW);
    int (*factor)(void) = plugin ? dlsym(plugin, "factor") : 0;
    printf("%d\n", 21 * (factor ? factor() : 1));
}
"""
# Prints the first word of each file, from where its own executable lies, its library lies, and a variable says.
READER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int helper(void);
static void show(const char *directory, const char *rest) {
    char path[4096], word[64] = "absent";
    snprintf(path, sizeof path, "%s/%s", directory, rest);
    FILE *file = fopen(path, "r");
    if (file) fscanf(file, "%63s", word);
    puts(word);
}
int main(void) {
    char own[4096] = "";
    Dl_info library;
    readlink("/proc/self/exe", own, sizeof own - 1);
    puts(own);
    show(dirname(own), "../share/table");
    show(own, "../share/optional");
    dladdr(dlsym(RTLD_DEFAULT, "helper"), &library);
    show(dirname(strdup(library.dli_fname)), "../share/grid");
    show(getenv("MODEL_HOME"), "etc/defaults");
    return helper();
}
"""
SETTINGS = """program p
 integer :: viscosity = 1000; logical :: there
 namelist /physics/ viscosity
 inquire(file='../common/overrides.nml', exist=there)
 if (there) then
  open(10, file='../common/overrides.nml'); read(10, physics)
 end if
 print '(i0)', viscosity
end
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    top = tmp_path_factory.mktemp("installed")
    (top / "shared").mkdir()
    sites = site("kestrel", node_limit=2), site("marlin", node_limit=2)
    with running_lab(top / "lab", trace(*sites), shared=[str(top / "shared")], stores=1) as lab:
        lab.shared = top / "shared"
        yield lab


@pytest.fixture
def top(tmp_path, monkeypatch):
    """Holds the input directory `in`, and the submitter's home."""
    for name in ("in", "home"):
        (tmp_path / name).mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    return tmp_path


@pytest.fixture
def run(lab, top):
    """Returns the stdout of a job that completes, or else the reason."""

    def run(*words, fails=False, prefix=()):
        command = [*prefix, TOWLINE, "run", "-n", "1", *map(str, words)]
        done = subprocess.run(
            command, cwd=top / "in", env=lab.env, input="", capture_output=True, text=True, timeout=200
        )
        assert bool(done.returncode) == fails, done.stdout + done.stderr
        return done.stderr + done.stdout if fails else done.stdout

    return run


def write(top, files):
    for name, text in files.items():
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / name).write_text(text)


def build(top, output, source, *flags):
    (top / output).parent.mkdir(parents=True, exist_ok=True)
    compile_c(top, output, source, "-w", *flags)


def build_plugin(top, directory):
    """It needs a library that only its own run path leads to."""
    build(top, "other/libtwo.so", "int two(void) { return 2; }", "-shared")
    link = ["-shared", "-Lother", "-ltwo", f"-Wl,-rpath,{top}/other"]
    build(top, f"{directory}/libplug.so", "int two(void); int factor(void) { return two(); }", *link)


@pytest.mark.parametrize("software", ["mine", "site"])
def test_a_plug_in_is_found_by_origin_and_by_its_path(run, top, monkeypatch, software):
    build_plugin(top, "installed/lib")
    build(top, "installed/bin/model", HOST, "-Wl,-rpath,$ORIGIN/../lib")
    monkeypatch.setenv("PATH", f"{top}/installed/bin:{os.environ['PATH']}")
    for name in ("lib%s.so", f"{top}/installed/lib/lib%s.so", "$ORIGIN/../lib/lib%s.so"):
        assert run("--software", software, "--", "model", name) == "42\n"
    assert run("--software", software, "--", "model", "libno%s.so") == "21\n"


def test_a_plug_in_that_was_left_behind_fails_the_job_until_it_is_brought(run, top, monkeypatch):
    build_plugin(top, "extras")
    build(top, "in/model", HOST)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(top / "extras"))
    reason = run("--", "./model", "lib%s.so", fails=True)
    assert f"--bring {top}/extras/libplug.so" in reason
    assert "21" not in reason.replace("job 21 ", "").split()  # which may be its id
    assert run("--bring", top / "extras", "--", "./model", "lib%s.so") == "42\n"


def test_plug_ins_and_interpreters_in_the_input_directory_are_the_jobs_copies(run, top):
    build_plugin(top, "in/lib")
    build(top, "in/model", HOST, f"-Wl,-rpath,{top}/in/lib")
    shutil.copy("/bin/sh", top / "in/shell")
    script(top / "in/go", f"#!{top}/in/shell\necho $0; ./model lib%s.so; rm lib/*; ./model lib%s.so\n".encode())
    assert run("--", "./go") == "./go\n42\n21\n"


def test_an_installed_program_finds_its_data_however_it_looks(run, top, monkeypatch):
    release = top / "installed/v2/platforms/linux"
    build(top, "mesh/lib/libhelper.so", "int helper(void) { return 0; }", "-shared")
    build(top, release / "bin/model", READER, "-Lmesh/lib", "-lhelper", f"-Wl,-rpath,{top}/mesh/lib")
    write(top, {release / "share/table": "tides", "mesh/share/grid": "coarse", "installed/v2/etc/defaults": "calm"})
    (top / "installed/current").symlink_to("v2")
    monkeypatch.setenv("MODEL_HOME", str(top / "installed/current"))
    printed = run("--", top / "installed/current/platforms/linux/bin/model")
    assert printed.split() == [str(release / "bin/model"), "tides", "absent", "coarse", "calm"]


def test_optional_settings_that_a_program_names_are_read(run, top):
    write(top, {"m.f90": SETTINGS, "common/overrides.nml": "&physics viscosity=250 /\n"})
    subprocess.run(["gfortran", "m.f90", "-o", "in/model"], cwd=top, check=True)
    assert run("--", "./model") == "250\n"
    (top / "common/overrides.nml").unlink()
    assert run("--", "./model") == "1000\n"


@pytest.mark.parametrize(
    ("lines", "missed"),
    [
        ('n=over; if [ -f "../common/${n}rides" ]; then echo found; fi', "common/overrides"),
        ('n=model; cat "$HOME/.${n}rc" 2>/dev/null', "home/.modelrc"),
        ("for file in ../common/*; do echo found; done", "common"),
        ("n=rides; cd ..; cd common; cat over$n", "common/overrides"),
        ("n=cks; n$n", "tools/ncks"),
        ('n=at; c$n "$HOME/.modelrc"$n"" 2>/dev/null', "home/.modelrcat"),
        ('n=grid; cat "$HOME/.cache/model/$n" 2>/dev/null', "home/.cache/model/grid"),
        ('n=env; [ ! -f "../.$n" ] || echo found', ".env"),
    ],
)
def test_what_was_left_behind_never_passes_as_absent(run, top, monkeypatch, lines, missed):
    write(top, {"common/overrides": "found\n", "home/.modelrc": "found\n", "tools/ncks": "#!/bin/sh\necho found\n"})
    write(top, dict.fromkeys(("home/.modelrcat", "home/.cache/model/grid", ".env"), "found\n"))
    (top / "tools/ncks").chmod(0o755)
    monkeypatch.setenv("PATH", f"{top}/tools:{os.environ['PATH']}")
    script(top / "in/go", f"#!/bin/sh\n{lines}\necho went on\n".encode())
    reason = run("--", "./go", fails=True)
    assert f"--bring {top}/{missed}," in reason and "went on" not in reason
    assert run("--bring", top / missed, "--", "./go") == "found\nwent on\n"


@pytest.mark.parametrize(
    ("mounted", "below"),
    [
        ("/etc/opt", "model.conf"),
        ("/var/opt", "model/grid"),
        ("/usr/share/misc", "a/b/c"),
        ("/usr/share/doc", "a/b/c"),
        ("/etc/opt", "data_version"),
        ("/var/cache", "model/grid"),
        ("/usr/share/fonts", "a.ttf"),
    ],
)
def test_a_file_that_only_the_submitters_system_has_never_passes_as_absent(run, top, mounted, below):
    """The last lies where the survey does not go."""
    path = f"{mounted}/{below}"
    make = f'mount -t tmpfs tmpfs {mounted} && mkdir -p {os.path.dirname(path)} && touch {path} && exec "$@"'
    script(top / "in/go", f"#!/bin/sh\nn={path[1:]}; [ -e /$n ] || echo absent\n".encode())
    assert f"--bring {path}," in run("--", "./go", fails=True, prefix=["unshare", "-rm", "sh", "-c", make, "-"])
    assert run("--", "./go") == "absent\n"


def test_what_did_not_exist_is_absent_and_secrets_are_unreadable(run, top):
    write(top, {"common/other": "", "home/.aws/credentials": "key", "home/.cache/pip/index": ""})
    tests = "; ".join(
        f"[ -e {path} ] || echo absent" for path in ("../common/none", "~/.none", "~/.cache/$(echo pip)/index")
    )
    assert run("--", "sh", "-c", f"{tests}; LC_ALL=C cat ~/.aws/credentials 2>&1; true").split("\n") == [
        *["absent"] * 3,
        f"cat: {top}/home/.aws/credentials: Permission denied",
        "",
    ]


def test_keys_among_the_inputs_leave_the_machine_only_on_purpose(run, top):
    write(top, {"in/.ssh/id_ed25519": "key\n"})
    assert f"--bring {top}/in/.ssh" in run("--", "true", fails=True)
    assert run("--bring", ".ssh", "--", "cat", ".ssh/id_ed25519") == "key\n"


def test_a_sites_programs_and_login_shells_do_not_need_the_submitters_settings(run, top):
    write(top, {"home/.gitconfig": "[user]\nname = the submitter\n", "home/.profile": "echo the submitter\n"})
    printed = run("--", "sh", "-c", "git config user.name; bash -lc 'echo logged in'")
    assert "logged in" in printed and "the submitter" not in printed


def test_a_file_that_was_brought_cannot_be_changed_nor_one_made_beside_it(run, top):
    write(top, {"common/table": "old\n"})
    for name in ("table", "new"):
        assert f"tried to change {top}/common/{name}," in run(
            "--", "sh", "-c", f"echo x >>../common/{name}", fails=True
        )
    assert (top / "common/table").read_text() == "old\n"


def test_a_package_reads_its_environment_by_absolute_path(run, top, monkeypatch):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", top / "env"], check=True)
    [packages] = (top / "env").glob("lib/*/site-packages")
    write(top, {"env/share/table": "hello", packages / "pkg.py": f"TABLE = '{top}/env/share/table'"})
    write(top, {"in/m.py": "import pkg, sys; print(open(pkg.TABLE).read(), sys.prefix, sys.executable, pkg.__file__)"})
    monkeypatch.setenv("PATH", f"{top}/env/bin:{os.environ['PATH']}")
    expected = subprocess.check_output(["python", "m.py"], cwd=top / "in", text=True)
    assert run("--", "python", "m.py") == expected


def test_a_sites_python_looks_around_its_own_installation_freely(run):
    assert run("--software", "site", "--", sys.executable, "-c", "import numpy; print(numpy.ones(3).sum())") == "3.0\n"


def test_a_wrapper_that_chooses_a_python_stands_for_the_one_that_it_chose(run, top, monkeypatch):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", top / "env"], check=True)
    write(
        top, {"manager/version": "env", "shims/python": f'#!/bin/sh\nexec {top}/$(cat {top}/manager/*)/bin/python "$@"'}
    )
    (top / "shims/python").chmod(0o755)
    monkeypatch.setenv("PATH", f"{top}/shims:{os.environ['PATH']}")
    script(top / "in/m.py", b"#!/usr/bin/env python\nimport sys; print(sys.prefix)")
    assert run("--", "python", "m.py") == run("--", "./m.py") == f"{top}/env\n"


def test_the_time_zone_is_the_submitters(run, monkeypatch):
    monkeypatch.delenv("TZ", raising=False)
    tokyo = [
        "unshare",
        "-rm",
        "sh",
        "-c",
        'mount --bind /usr/share/zoneinfo/Asia/Tokyo /etc/localtime && exec "$@"',
        "-",
    ]
    assert run("--", "date", "-d", "2001-07-01 00:00", "+%s", prefix=tokyo) == "993913200\n"


def test_files_that_are_open_or_first_used_after_a_move_are_there(lab, top):
    build_plugin(top, "installed/lib")
    build(top, "installed/bin/model", HOST, "-Wl,-rpath,$ORIGIN/../lib")
    write(top, {"installed/share/table": "one\ntwo\n", "installed/share/sub/late": "late\n"})
    lines = [
        f"cd {top}/installed/bin/../share; exec 3<table; read first <&3",
        'until [ -e "$HURRY" ]; do sleep 0.1; done',
        f"read second <&3; echo $first $second; pwd -P; ls; cat sub/late; {top}/installed/bin/model lib%s.so",
    ]
    script(top / "in/go", "\n".join(["#!/bin/sh", *lines, ""]).encode())
    job = LabJob(lab, top / "in", 1, ["./go"], lab.shared / "hurry", "--bring", top / "installed")
    shutil.rmtree(top / "installed")
    job.suffer(lab.kill)
    _, stdout, _ = job.finish(top / "out")
    assert stdout.split() == ["one", "two", str(top / "installed/share"), "sub", "table", "late", "42"]


def test_the_submitters_limits_and_umask_survive_a_move(lab, top):
    report = "echo $(ulimit -s) $(ulimit -n) $(ulimit -t) $(ulimit -v) $(ulimit -f) $(umask)"
    lines = [report, 'until [ -e "$HURRY" ]; do sleep 0.1; done', report, f"bash -c '{report}'"]
    script(top / "in/go", "\n".join(["#!/bin/bash", *lines, ""]).encode())
    limits = "ulimit -S -s unlimited -n 2000 -t 5000 -v 90000000 -f 7000000; umask 027"

    def from_that_shell(*words, cwd):
        command = ["bash", "-c", f'{limits}; exec "$@"', "-", TOWLINE, *map(str, words)]
        return subprocess.run(command, cwd=cwd, env=lab.env, capture_output=True, text=True, check=True)

    job = LabJob(SimpleNamespace(towline=from_that_shell), top / "in", 1, ["./go"], lab.shared / "hurry-limits")
    job.lab = lab
    job.suffer(lab.kill)
    assert job.finish(top / "out")[1] == "unlimited 2000 5000 90000000 7000000 0027\n" * 3


def test_a_repeat_under_a_key_is_the_same_job_though_nearby_files_have_changed(lab, top):
    def submit():
        return json.loads(lab.towline("submit", "--json", "--key", top, "-n", 1, "--", "true", cwd=top / "in").stdout)

    first = submit()
    write(top, {"new": ""})
    assert submit()["jobs"] == first["jobs"]


def test_a_script_sees_the_name_by_which_it_was_called(run, top, monkeypatch):
    write(top, {"common/settings": "CASE=default", "warm/settings": "CASE=warm"})
    script(top / "common/go", b'#!/bin/sh\n. "$(dirname "$0")/settings"\necho "$0 $CASE"\n')
    (top / "warm/start").symlink_to("../common/go")
    monkeypatch.setenv("PATH", f"{top}/warm:{os.environ['PATH']}")
    assert run("../warm/start") == "../warm/start warm\n"
    assert run("start") == f"{top}/warm/start warm\n"
    (top / "in/common").symlink_to("../common")
    assert run("../warm/start") == "../warm/start warm\n"
