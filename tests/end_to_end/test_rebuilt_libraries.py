"""On one machine the loader can see the user's directory, which keeps the builds from before the job."""

import shutil
import subprocess

import pytest

from tests.end_to_end.test_installed_programs import HOST
from tests.programs.test_resolve import compile_c
from tests.support.command import Command, shared_home
from towline.host.elf import system_places

__all__ = ["shared_home"]

MODEL = '#include <stdio.h>\nint levels(void);\nint main(void) { printf("%d\\n", levels()); }'
PLUG_IN = "int levels(void);\nint factor(void) { return levels(); }"


@pytest.fixture
def work(tmp_path, request):
    (work := tmp_path / getattr(request, "param", "in put")).mkdir()
    (work / "lib").mkdir()
    compile_c(work, "host", HOST)
    for name, number in (("lib/libgrid.so", 1), ("new.so", 2), ("../other.so", 3)):
        compile_c(work, name, f"int levels(void) {{ return {number}; }}", "-shared")
    return work


@pytest.fixture
def compare(shared_home, work):
    """Runs the lines as a job and then by themselves, and returns what both have printed."""

    def compare(*lines):
        towline = Command(shared_home, work)
        towline.script("go", "\n".join([*lines, "true"]))
        shutil.copytree(work, before := work.with_name("before"), symlinks=True)
        expected = subprocess.run(["./go"], cwd=work, capture_output=True, text=True, check=True).stdout
        shutil.rmtree(work)
        before.rename(work)
        assert towline("run", "-n", 1, "./go").stdout == expected
        return expected.split()

    return compare


def test_the_library_path_leads_to_the_jobs_build_before_the_run_path(compare, work):
    compile_c(work, "model", MODEL, "-Llib", "-lgrid", "-Wl,-rpath,$ORIGIN/lib")
    lines = ['export LD_LIBRARY_PATH="$PWD/lib"', "./model", "cp new.so lib/libgrid.so", "./model"]
    assert compare(*lines, f"ln -sf {work.parent}/other.so lib/libgrid.so", "./model") == ["1", "2", "3"]


def test_a_program_outside_whose_run_path_is_the_jobs_folder_gets_the_jobs_build(compare, work):
    compile_c(work, "../model", MODEL, "-Llib", "-lgrid", f"-Wl,-rpath,{work}/lib")
    assert compare("cp new.so lib/libgrid.so", 'top=$(dirname "$PWD")', "$top/model") == ["2"]


def test_a_link_outside_leads_the_loader_to_the_jobs_build(compare, work):
    (work.parent / "folder").symlink_to(work / "lib")
    (work.parent / "libgrid.so").symlink_to(work / "lib/libgrid.so")
    compile_c(work, "lib/libplug.so", "int factor(void) { return 1; }", "-shared")
    compile_c(work, "plug.so", "int factor(void) { return 2; }", "-shared")
    compile_c(work, "../model", MODEL, "-Llib", "-lgrid")
    lines = ["cp new.so lib/libgrid.so", "cp plug.so lib/libplug.so", 'top=$(dirname "$PWD")']
    lines += [
        "LD_LIBRARY_PATH=$top/folder $top/model",
        "LD_LIBRARY_PATH=$top $top/model",
        "./host $top/folder/lib%s.so",
    ]
    assert compare(*lines) == ["2", "2", "42"]


@pytest.mark.parametrize("work", ["in put", "1991-01-01T00:00"], indirect=True)
def test_a_colon_or_a_blank_in_the_directorys_path_loses_no_library(compare, work):
    compile_c(work, "model", MODEL, "-Llib", "-lgrid", "-Wl,-rpath,lib")
    subprocess.run(["tar", "czf", "built.tgz", "--remove-files", "model"], cwd=work, check=True)
    lines = [
        "tar xf built.tgz; export LD_LIBRARY_PATH=.",
        "./model",
        "LD_PRELOAD=./new.so ./model",
        "LD_PRELOAD=new.so ./model",
    ]
    assert compare(*lines) == ["1", "2", "2"]


def test_a_library_that_the_job_has_removed_is_not_loaded(compare, work):
    compile_c(work, "model", MODEL, "-Llib", "-lgrid", f"-Wl,-rpath,{work}/lib")
    compile_c(work, "libplug.so", PLUG_IN, "-shared", "-fPIC", "-Llib", "-lgrid", f"-Wl,-rpath,{work}/lib")
    compile_c(work, "lib/libplug.so", "int factor(void) { return 5; }", "-shared")
    compile_c(work, "lib/libz.so.1", 'char *zlibVersion(void) { return "mine"; }', "-shared", "-Wl,-soname,libz.so.1")
    source = "#include <stdio.h>\nchar *zlibVersion(void);\nint main(void) { puts(zlibVersion()); }"
    compile_c(work, "packer", source, "lib/libz.so.1")
    uses = ["./model || echo $?", "./host ./lib%s.so", "./host lib%s.so", "./packer"]
    printed = compare('export LD_LIBRARY_PATH="$PWD/lib"', *uses, "cp new.so lib/libgrid.so", *uses, "rm lib/*", *uses)
    assert printed[:11] == ["1", "21", "105", "mine", "2", "42", "105", "mine", "127", "21", "21"]


def test_a_sites_library_takes_its_need_from_the_jobs_folder(compare, work):
    """The system's libselinux needs libpcre2."""
    symbols = subprocess.check_output(["nm", "-Duj", next(system_places("libselinux.so.1"))], text=True).split()
    functions = "".join(f"void {each.partition('@')[0]}(void) {{}}" for each in symbols if "pcre2" in each)
    for name, word in (("lib/libpcre2-8.so.0", "old"), ("new.so", "new")):
        source = f'#include <stdio.h>\n__attribute__((constructor)) void say(void) {{ puts("{word}"); }}'
        compile_c(work, name, source + functions, "-shared", "-fPIC")
    compile_c(work, "model", "int main(void) {}", "-l:libselinux.so.1")
    uses = ['LD_LIBRARY_PATH="$PWD/lib" ./model', 'LD_LIBRARY_PATH="$PWD/lib" ./host libselinux.so.1']
    subprocess.run(["tar", "czf", "built.tgz", "--remove-files", "model", "host"], cwd=work, check=True)
    assert compare("tar xf built.tgz", "cp new.so lib/libpcre2-8.so.0", *uses) == ["new", "new", "21"]


def test_a_library_that_is_needed_by_its_path_is_the_jobs_and_keeps_its_place_among_the_others(compare, work):
    compile_c(work, "lib/libother.so", "int levels(void) { return 4; }", "-shared")
    compile_c(work, "lib/libplug.so", "int is_between;", "-shared", work / "lib/libgrid.so")
    grid, flags = work / "lib/libgrid.so", ["-Llib", "-Wl,-rpath,$ORIGIN/lib"]
    needs = {"first": [grid, "-lother"], "second": ["-lother", grid], "below": ["-lplug", grid], "up": ["../other.so"]}
    for name, words in needs.items():
        compile_c(work, name, MODEL, *flags, *words)
    subprocess.run(["tar", "czf", "built.tgz", "--remove-files", *needs], cwd=work, check=True)
    lines = ["tar xf built.tgz", "cp new.so lib/libgrid.so", *(f"./{name}" for name in needs)]
    assert compare(*lines, "rm lib/libgrid.so", "./first || echo $?") == ["2", "4", "2", "3", "127"]


def test_a_library_that_is_needed_by_its_path_has_its_symbols_versions(compare, work):
    (work / "old").write_text("GRID_LEVELS_1.0 { global: *; };")
    (work / "new").write_text("GRID_LEVELS_1.0 { local: none; }; GRID_LEVELS_2.0 { global: *; };")
    (work / "run").mkdir()
    for number, build in enumerate(("old", "new"), 1):
        source = f"int levels(void) {{ return {number}; }}"
        compile_c(work, grid := work / "lib/libgrid.so", source, "-shared", f"-Wl,--version-script={build}")
        compile_c(work / "run", "relative", MODEL, "../lib/libgrid.so")
        compile_c(work / "run", "absolute", MODEL, grid)
        compile_c(work / "run", "libplug.so", PLUG_IN, "-shared", "-fPIC", grid)
        built = ["run/relative", "run/absolute", "run/libplug.so", "lib/libgrid.so"]
        subprocess.run(["tar", "czf", f"{build}.tgz", "--remove-files", *built], cwd=work, check=True)
    uses = "(cd run; ./relative; ./absolute; ../host ./lib%s.so) 2>&1"
    assert compare("tar xf old.tgz", uses, "tar xf new.tgz", uses) == ["1", "1", "21", "2", "2", "42"]


@pytest.mark.parametrize("work", ["in"], indirect=True)
@pytest.mark.parametrize("tags", ["--enable-new-dtags", "--disable-new-dtags"])
def test_a_library_has_the_folder_of_the_link_to_it_for_its_origin(compare, work, tags):
    (installed := work.parent / "lib").mkdir()
    for folder, number in ((installed, 1), (work / "lib", 5)):
        compile_c(folder, "libbase.so", f"int base(void) {{ return {number}; }}", "-shared")
    for name, number in (("lib/libgrid.so", 1), ("new.so", 2)):
        source = f"int base(void);\nint levels(void) {{ return {number} * base(); }}\n{PLUG_IN}"
        compile_c(work, name, source, "-shared", "-fPIC", f"-L{installed}", "-lbase", f"-Wl,{tags},-rpath,$ORIGIN")
    (installed / "libgrid.so").symlink_to(work / "lib/libgrid.so")
    (installed / "libplug.so").symlink_to(work / "lib/libgrid.so")
    for name in ("model", "../model"):
        compile_c(work, name, MODEL, f"-L{installed}", "-lgrid", f"-Wl,-rpath,{installed}")
    compile_c(work, "../plain", MODEL, work.parent / "other.so")
    uses = ["$top/model", "./model", "LD_PRELOAD=$top/lib/libgrid.so $top/plain", "./host $top/lib/lib%s.so"]
    printed = compare('top=$(dirname "$PWD")', *uses, "cp new.so lib/libgrid.so", *uses)
    assert printed == ["1", "1", "1", "21", "2", "2", "2", "42"]
