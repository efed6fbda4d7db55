"""What travels when a job brings the submitter's software."""

import os
import subprocess
import sys

import pytest

from tests.end_to_end.test_submitters_files import seen_as
from tests.programs.test_resolve import brought, compile_c, member, script
from towline.programs import glibc


def test_named_commands_travel_but_not_those_that_belong_to_a_site(tmp_path):
    script(tmp_path / "run.sh", b"#!/bin/bash\n# uses mcookie\nsed 1d in | /usr/bin/sort; perl -v; gcc -v; su\n")
    names = {os.path.basename(name) for name in member(tmp_path, "./run.sh", software="mine").bundle}
    assert {
        "bash",
        os.path.basename(os.path.realpath("/bin/sh")),
        "sed",
        "sort",
        "perl",
        "libc.so.6",
        "libm.so.6",
    } <= names
    assert not {"mcookie", "gcc", "su", "python3"} & names
    assert not brought(member(tmp_path, "./run.sh", software="site"))


def test_only_the_modules_of_a_directory_on_pythonpath_travel(tmp_path, monkeypatch):
    for name in ("in/model.py", "home/tides.py", "home/waves/__init__.py", "home/.ssh/id", "home/mail/inbox"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path / 'home'}:{tmp_path / 'in'}")
    bundle = member(tmp_path / "in", sys.executable, "model.py", software="mine").bundle
    assert {os.path.basename(name) for name in bundle if str(tmp_path) in name} == {"tides.py", "waves"}


def test_a_locale_that_is_taken_from_the_archive_sorts_as_before(tmp_path):
    installed = tmp_path / "usr" / "lib" / "locale"
    installed.mkdir(parents=True)
    subprocess.run(["localedef", f"--prefix={tmp_path}", "-i", "sv_SE", "-f", "UTF-8", "sv_SE.UTF-8"], check=True)
    for name, data in glibc.locale_files("sv_SE.UTF-8", (installed,)).items():
        (tmp_path / "copy" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "copy" / name).write_bytes(data)
    env = {"LC_ALL": "sv_SE.UTF-8", "LOCPATH": str(tmp_path / "copy")}
    assert subprocess.check_output(["sort"], input="ä\nZ\nå\na\n".encode(), env=env).decode().split() == list("aZåä")
    assert glibc.locale_files("fi_FI.UTF-8", (installed,)) == glibc.locale_files("../../etc", (installed,)) == {}


def test_a_fixed_rpath_does_not_lead_to_another_version_of_a_library(tmp_path, towline):
    """The submitter sees `mine` at the path where the site has other libraries."""
    (tmp_path / "lib").mkdir(), (tmp_path / "mine").mkdir()
    link = ["-Llib", f"-Wl,--disable-new-dtags,-rpath,{tmp_path / 'lib'}"]
    for directory, digit in (("lib", 2), ("mine", 1)):
        compile_c(tmp_path, f"{directory}/libinner.so", f"int inner(void) {{ return {digit}; }}", "-shared")
        outer = f"int inner(void); int outer(void) {{ return {digit}0 + inner(); }}"
        compile_c(tmp_path, f"{directory}/libouter.so", outer, "-shared", *link, "-linner")
    main = '#include <stdio.h>\nint outer(void); int main(void) { return !printf("%d\\n", outer()); }'
    compile_c(tmp_path, "work/model", main, *link, "-louter")
    options = ["--software", "mine", "--env", f"TOWLINE_WRITABLE={tmp_path / 'lib'}"]
    towline("submit", "-n", 1, "true")  # so that the daemons see the site's libraries
    command = [*seen_as(tmp_path / "mine", tmp_path / "lib"), towline.program, "run", "-n", "1", *options, "./model"]
    assert subprocess.check_output(command, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL) == b"11\n"
    assert subprocess.check_output([tmp_path / "work" / "model"]) == b"22\n"


@pytest.mark.parametrize("software", ["mine", "site"])
def test_a_library_that_a_script_names_is_no_program(towline, software):
    compile_c(towline.cwd, "libsea.so", "int sea(void) { return 3700; }", "-shared")
    (towline.cwd / "m.py").write_text("import ctypes; print(ctypes.CDLL('./libsea.so').sea())")
    towline.script("go.sh", "LD_PRELOAD=./libsea.so /usr/bin/python3 m.py")
    assert towline("run", "-n", "1", "--software", software, "--", "./go.sh").stdout == "3700\n"


@pytest.mark.parametrize("software", ["mine", "site"])
def test_one_library_may_be_needed_under_two_names(tmp_path, towline, software):
    link = [f"-L{tmp_path}", f"-Wl,-rpath,{tmp_path}"]
    for name in ("libold.so.1", "libnew.so"):
        compile_c(tmp_path, name, "int f(void) { static int calls; return ++calls; }", "-shared", f"-Wl,-soname,{name}")
    compile_c(tmp_path, "libg.so", "int f(void); int g(void) { return f(); }", "-shared", *link, "-lnew")
    main = '#include <stdio.h>\nint f(void), g(void); int main(void) { f(); printf("%d\\n", g()); }'
    compile_c(tmp_path, "work/model", main, *link, "-l:libold.so.1", "-lg")
    (tmp_path / "libold.so.1").unlink()
    (tmp_path / "libold.so.1").symlink_to("libnew.so")
    assert towline("run", "-n", "1", "--software", software, "--", "./model").stdout == "2\n"


def test_neither_secrets_nor_sources_nor_a_whole_home_travel_unasked(tmp_path, monkeypatch):
    home = tmp_path / "home"
    names = ".ssh/id_rsa", "api-token", "closed", "model.c", "share/diary", "share/model/table", "lib/notes", "grid"
    for name in (*names, "bin/other", "../in/empty"):
        (home / name).parent.mkdir(parents=True, exist_ok=True)
        (home / name).write_text("text")
    (home / "closed").chmod(0o600)
    (home / ".bashrc").write_text("export WEATHER_API_KEY=abcdefgh1234\n")
    strings = ", ".join(f'"{home}/{name}"' for name in (*names[:4], "grid", "share", ".bashrc"))
    compile_c(home, "bin/model", f"const char *names[] = {{{strings}}}; int main(void) {{}}")
    monkeypatch.setenv("HOME", str(home))
    found = brought(member(tmp_path / "in", str(home / "bin/model"), software="mine"))
    assert {path for path in found if home in path.parents} == {home / n for n in ("bin/model", "share/model", "grid")}
