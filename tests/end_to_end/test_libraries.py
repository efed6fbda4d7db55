"""Each process of a job loads the very libraries that it would load where the job was submitted."""

import itertools
import os
import random
import subprocess

import pytest

from tests.end_to_end.test_installed_programs import HOST, build, lab, run, top, write
from tests.programs.test_resolve import script
from tests.support.lab import running_lab, site, trace
from tests.support.scenario import LabJob

__all__ = ["lab", "run", "top"]

# Says which build it is and what lies beside it, and then has its needs do the same.
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
static char here;
void NAME(void) {
    char path[4096], word[64] = "absent";
    Dl_info self;
    dladdr(&here, &self);
    strcpy(strrchr(strcpy(path, self.dli_fname), '/'), "/../share/datum");
    FILE *file = fopen(path, "r");
    if (file) fscanf(file, "%63s", word);
    printf("%s:%s ", BUILD, word);
    NEEDS
}
"""
# Loads each plug-in in turn, and at a "-" waits for the test. At the end it runs them all again.
LOADER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    void (*runs[count])(void);
    struct link_map *map;
    for (int i = 1; i < count; i++) {
        runs[i] = 0;
        while (*words[i] == '-' && getenv("HURRY") && access(getenv("HURRY"), F_OK)) usleep(99999);
        if (*words[i] == '-') continue;
        void *plugin = dlopen(words[i], RTLD_NOW);
        if (!plugin) return puts(dlerror());
        dlinfo(plugin, RTLD_DI_LINKMAP, &map);
        printf("%s %d ", strrchr(map->l_name, '/'), plugin == dlopen(words[i], RTLD_NOW | RTLD_NOLOAD));
        (runs[i] = dlsym(plugin, "plugin"))();
    }
    for (int i = 1; i < count; i++) if (runs[i]) runs[i]();
    puts("");
}
"""
NAMES = ("sea", "ice", "wind")


def build_kits(top, chance):
    """Three installations whose libraries have the same names and find each other in all ways. Returns the plug-ins."""
    for kit in (top / f"kits/{number}" for number in range(3)):
        write(kit, {"share/datum": f"of-{kit.name}"})
        for at, name in enumerate((*NAMES, "plugin")):
            needs = chance.sample(NAMES[:at], chance.randint(min(at, 1), min(at, 2)))
            calls = "".join(f"void {each}(void); {each}();" for each in needs)
            place, tags = chance.choice(["$ORIGIN/../lib", kit / "lib"]), chance.choice(["enable", "disable"])
            flags = [f"-L{kit}/lib", *(f"-l{each}" for each in needs), f"-Wl,--{tags}-new-dtags,-rpath,{place}"]
            flags += [f"-DNAME={name}", f'-DBUILD="{name}{kit.name}"', f"-DNEEDS={calls}", "-shared", "-fPIC"]
            flags += [f"-Wl,-soname,lib{name}.so"] * chance.randint(0, 1)
            build(kit, "plugins/plugin.so" if name == "plugin" else f"lib/lib{name}.so", LIBRARY, *flags)
    build(top, "in/loader", LOADER)
    return [str(path) for path in sorted(top.glob("kits/*/plugins/plugin.so"))]


@pytest.mark.parametrize("software", ["mine", "site"])
@pytest.mark.parametrize("seed", range(2))
def test_random_graphs_of_libraries_load_as_in_a_plain_run(run, top, software, seed):
    plugins = build_kits(top, chance := random.Random(seed))
    steps = [f"./loader {' '.join(order)}" for order in itertools.permutations(plugins, 2)]
    lines = ["#!/bin/sh -e", *chance.sample(steps, len(steps)), *(f"{step} >{n}.out &" for n, step in enumerate(steps))]
    script(top / "in/go", "\n".join([*lines, "wait; cat *.out; rm *.out\n"]).encode())
    expected = subprocess.check_output(["./go"], cwd=top / "in", text=True)
    assert run("--software", software, "--bring", top / "kits", "--", "./go") == expected


def test_libraries_keep_their_builds_and_folders_over_a_move(lab, top):
    first, second, third = build_kits(top, random.Random(2))
    many = " ".join([second] * 9)  # more than a restored process asks about again
    script(
        top / "in/go", f"#!/bin/sh\n./loader {first}; ./loader {third} {many} - {first}; ./loader {second}\n".encode()
    )
    expected = subprocess.check_output(["./go"], cwd=top / "in", text=True)
    job = LabJob(lab, top / "in", 1, ["./go"], lab.shared / "hurry-libraries", "--bring", top / "kits")
    job.suffer(lab.kill)
    assert job.finish(top / "out")[1] == expected


def test_a_long_stack_of_libraries_keeps_its_folders(run, top):
    flags = []
    for number in range(12):
        kit = top / f"kits/{number}" / ("hash" * 60) / ("name" * 60)
        write(kit, {"share/datum": "found"})
        build(kit, f"lib/lib{number}.so", LIBRARY, f"-DNAME=f{number}", '-DBUILD=""', "-DNEEDS=", "-shared", "-fPIC")
        flags += [f"-L{kit}/lib", f"-l{number}", f"-Wl,-rpath,{kit}/lib"]
    build(top, "in/model", f"int main(void) {{ {''.join(f'f{number}();' for number in range(12))} }}", *flags)
    assert run("--", "./model").split() == [":found"] * 12


@pytest.mark.parametrize("name", ["libz.so.1", "libgcc_s.so.1"])
def test_one_programs_private_build_is_its_own_alone(run, top, name):
    build(top, f"private/{name}", "int is_private;", "-shared", f"-Wl,-soname,{name}")
    source = '#include <dlfcn.h>\nint main(void) { puts(dlsym(0, "is_private") ? "private" : "system"); }'
    build(top, "in/a-prepare", source, top / "private" / name, f"-Wl,-rpath,{top}/private")
    build(top, "in/b-model", source, f"-l:{name}")
    assert run("--", "sh", "-c", "./a-prepare; ./b-model").split() == ["private", "system"]
    assert run("--", "sh", "-c", "LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu ./a-prepare") == "system\n"


def test_a_plug_in_gets_a_library_that_it_needs_by_its_path(run, top):
    build(top, "fast/libtwo.so", "int two(void) { return 2; }", "-shared")
    build(top, "in/libplug.so", "int factor(void) { return two(); }", "-shared", top / "fast/libtwo.so")
    build(top, "in/model", HOST)
    assert f"--bring {top}/fast/libtwo.so" in run("--", "./model", "./lib%s.so", fails=True)
    assert run("--bring", top / "fast", "--", "./model", "./lib%s.so") == "42\n"


def test_an_empty_entry_of_the_library_path_means_the_current_directory(run, top, monkeypatch):
    build(top, "in/libplug.so", "int factor(void) { return 2; }", "-shared")
    build(top, "in/model", HOST)
    monkeypatch.delenv("LD_LIBRARY_PATH", raising=False)
    assert (
        run("--", "sh", "-c", "./model lib%s.so; LD_LIBRARY_PATH=/opt:$LD_LIBRARY_PATH ./model lib%s.so") == "21\n42\n"
    )
    monkeypatch.setenv("LD_LIBRARY_PATH", "/opt:")
    assert run("--", "./model", "lib%s.so") == "42\n"


def test_a_librarys_tuned_build_is_the_one_that_the_loader_would_take(run, top):
    for below, number in (("", 1), ("glibc-hwcaps/x86-64-v2/", 2)):
        build(top, f"kit/lib/{below}libtwo.so", f"int two(void) {{ return {number}; }}", "-shared")
    build(
        top, "in/model", "int main(void) { putchar('0' + two()); }", "-Lkit/lib", "-ltwo", f"-Wl,-rpath,{top}/kit/lib"
    )
    assert run("--", "./model") == subprocess.check_output([top / "in/model"], text=True)


def test_an_mpich_that_is_opened_under_any_name_is_towlines(run, top, monkeypatch):
    source = """#include <dlfcn.h>
    int main(int count, char **words) {
        void *mpi = dlopen(words[1], RTLD_NOW);
        puts(mpi && dlsym(mpi, "PMPI_Init") == dlsym(dlopen("libmpi.so.12", RTLD_NOW), "PMPI_Init") ? "ours" : "other");
    }"""
    build(top, "in/model", source)
    build(top, "mpich/libmpi.so", "int PMPI_Init;", "-shared", "-Wl,-soname,libmpich.so.12")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(top / "mpich"))
    steps = f"for name in libmpi.so libmpich.so {top}/mpich/libmpi.so; do ./model $name; done"
    assert run("--", "sh", "-c", steps).split() == ["ours"] * 3


@pytest.mark.parametrize("opener", ["dlopen(name, RTLD_NOW)", "dlmopen(space, name, RTLD_NOW)"])
def test_a_library_is_not_taken_for_one_that_had_its_inode_before_a_move(lab, top, opener):
    (shared := lab.shared / top.name).mkdir()
    for number in (1, 2):
        build(shared, f"{number}.so", f"int number(void) {{ return {number}; }}", "-shared")
    source = f"""#define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    int main(void) {{
        Lmid_t space = LM_ID_NEWLM;
        for (int i = 1; i < 3; i++) {{
            char name[4096];
            sprintf(name, "%s/%d.so", getenv("SITES"), i);
            void *plugin = {opener};
            dlinfo(plugin, RTLD_DI_LMID, &space);
            printf("%d\\n", ((int (*)(void))dlsym(plugin, "number"))());
            while (access(getenv("HURRY"), 0)) usleep(99999);
        }}
    }}"""
    build(top, "in/model", source)

    def swap_inodes(pilot):
        one, two = shared / "1.so", shared / "2.so"
        contents = {path: path.read_bytes() for path in (one, two)}
        for old, new in ((one, shared / "x"), (two, one), (shared / "x", two)):
            os.rename(old, new)
        for path, content in contents.items():
            with path.open("r+b") as file:
                file.write(content)
        lab.kill(pilot)

    options = ["--env", f"SITES={shared}", "--env", f"TOWLINE_WRITABLE={shared}"]
    job = LabJob(lab, top / "in", 1, ["./model"], shared / "hurry", *options)
    job.suffer(swap_inodes)
    assert job.finish(top / "out")[1] == "1\n2\n"


# Says whose C library and zlib it runs on.
WHOSE = r"""
#include <stdio.h>
#include <string.h>
const char *zlibVersion(void);
int main(void) {
    char line[4096] = "";
    for (FILE *maps = fopen("/proc/self/maps", "r"); !strstr(line, "/libc.so");) fgets(line, sizeof line, maps);
    printf("%s %s\n", strstr(line, "/bundle-") ? "brought" : "site", zlibVersion());
}
"""


def build_with_own_zlib(top, *flags):
    zlib = 'const char *zlibVersion(void) { return "mine"; }'
    build(top, "stack/lib/libz.so.1", zlib, "-shared", "-fPIC", "-Wl,-soname,libz.so.1", *flags)
    build(top, "in/model", WHOSE, str(top / "stack/lib/libz.so.1"), f"-Wl,-rpath,{top}/stack/lib")


@pytest.mark.parametrize("place", ["$TMPDIR", "/dev/shm"])
def test_a_copy_of_a_program_keeps_the_jobs_libraries(run, top, place):
    build_with_own_zlib(top)
    script(top / "in/go", f"#!/bin/sh -e\ncp ./model {place}/copy\ncd {place}\n./copy\nrm copy\n".encode())
    assert run("--", "./go") == "brought mine\n"


@pytest.mark.parametrize("model", ["in/model", "stack/bin/model"])
def test_a_program_in_a_writable_directory_is_the_sites_only_if_the_job_says_so(lab, run, top, model):
    build_with_own_zlib(top)
    (top / model).parent.mkdir(exist_ok=True)
    (top / "in/model").rename(top / model)
    (place := lab.shared / top.name).mkdir()
    script(place / "sites", (top / model).read_bytes().replace(b"brought", b"BROUGHT"))
    script(top / "in/go", f"#!/bin/sh -e\nd=$(cat name)\ncp {top / model} /$d/copy\n/$d/copy\n/$d/sites\n".encode())
    write(top, {"in/name": str(place).removeprefix("/")})
    options = ["--env", f"TOWLINE_WRITABLE={place}", "--site-software", place / "sites"]
    assert run(*options, "--", "./go").split()[:3] == ["brought", "mine", "site"]


def test_a_ranks_program_may_be_one_that_only_the_sites_have(lab, run, top):
    build(top, "model", WHOSE, "-l:libz.so.1")
    (place := lab.shared / top.name).mkdir()
    (top / "model").rename(place / "model")
    hidden = ["unshare", "-rm", "sh", "-c", f'mount -t tmpfs tmpfs {place} && exec "$@"', "-"]
    for prefix in ((), hidden):
        assert run("--site-software", place, "--", place / "model", prefix=prefix).startswith("site ")
    assert "was not found" in run("--", place / "model", prefix=hidden, fails=True)


def pack_with_own_zlib(top):
    """The program has no run path, so nothing in it says whose it is."""
    build_with_own_zlib(top)
    build(top, "in/model", WHOSE, str(top / "stack/lib/libz.so.1"))
    subprocess.run(["tar", "czf", "model.tgz", "--remove-files", "model"], cwd=top / "in", check=True)
    return ["--software", "mine", "--bring", top / "stack", "--env", f"LD_LIBRARY_PATH={top}/stack/lib"]


def test_a_program_in_a_writable_directory_is_the_jobs_whoever_has_unpacked_it(lab, run, top):
    options = pack_with_own_zlib(top)
    (place := lab.shared / top.name).mkdir()
    subprocess.run(["tar", "xf", top / "in/model.tgz"], cwd=place, check=True)
    steps = ["chmod +x $d/model; $d/model", "tar xf model.tgz -C $d; $d/model"]
    steps += ["mkdir $d/draft; tar xf model.tgz -C $d/draft; mv $d/draft $d/bin; $d/bin/model"]
    options += ["--env", f"TOWLINE_WRITABLE={place}"]
    printed = run(*options, "--", "sh", "-ec", ";".join(["d=$(printenv TOWLINE_WRITABLE)", *steps]))
    assert printed.splitlines() == ["brought mine"] * 3


def test_a_program_that_needs_a_newer_glibc_than_the_jobs_runs_on_the_sites(run, top):
    write(top, {"versions": "GLIBC_2.999 { zlibVersion; };"})
    build_with_own_zlib(top, f"-Wl,--version-script,{top}/versions")
    script(top / "in/go", b"#!/bin/sh -e\ncp ./model $TMPDIR\n$TMPDIR/model\n")
    assert run("--", "./go") == "site mine\n"


@pytest.mark.parametrize("slots", [1, 2])
def test_a_running_programs_file_is_busy_on_every_node_also_after_a_move(top, slots):
    main = 'int main() { creat("up", 0600); while (access("stop", 0)) usleep(9999); }'
    build(top, "in/tool", f"#include <fcntl.h>\n#include <unistd.h>\n{main}")
    wait = "until [ -e {} ]; do sleep 0.1; done".format
    write = "cp go tool 2>&1 | grep -c busy"
    other = f"{wait('up')}; {write}; {wait('$HURRY')}; {write}; touch stop; {wait('down')}; {write}"
    script(
        top / "in/go", f"#!/bin/sh\nif [ $PMI_RANK = 0 ]; then ./tool; touch down; else {other}; fi; true\n".encode()
    )
    (shared := top / "shared").mkdir()
    with running_lab(top / "lab", trace(site("east", slots_per_node=slots)), shared=[str(shared)], stores=1) as lab:
        job = LabJob(lab, top / "in", 2, ["./go"], shared / "hurry")
        job.suffer(lab.kill)
        assert job.finish(top / "out")[1] == "1\n1\n0\n"


def test_a_program_in_tmpdir_keeps_its_folder_over_a_move(lab, top):
    write(top, {"in/kit/share/datum": "found"})
    flags = ["-DNAME=plugin", '-DBUILD="sea"', "-DNEEDS=", "-shared", "-fPIC"]
    for name in ("early.so.1", "late.so"):
        build(top, f"in/kit/lib/{name}", LIBRARY, *flags)
    (top / "in/kit/lib/early.so").symlink_to("early.so.1")
    build(top, "in/kit/loader", LOADER, "-Wl,-rpath,$ORIGIN/lib")
    script(top / "in/go", b"#!/bin/sh -e\ncp -a kit $TMPDIR\ncd $TMPDIR/kit\n./loader early.so - late.so\n")
    job = LabJob(lab, top / "in", 1, ["./go"], lab.shared / "hurry-tmpdir")
    job.suffer(lab.kill)
    assert job.finish(top / "out")[1] == "/early.so 1 sea:found /late.so 1 sea:found sea:found sea:found \n"


@pytest.mark.parametrize("place", ["$TMPDIR", "$PWD"])
def test_a_link_that_the_job_makes_leads_the_loader_to_the_jobs_library(run, top, place):
    build_with_own_zlib(top)
    build(top, "in/bare", WHOSE, str(top / "stack/lib/libz.so.1"))
    build(top, "stack/lib/libplug.so", "int factor(void) { return 2; }", "-shared", "-fPIC")
    build(top, "in/host", HOST)
    lines = f"ln -s {top}/stack/lib/lib* {place}\nLD_LIBRARY_PATH={place} ./bare\n./host {place}/lib%s.so\n"
    script(top / "in/go", f"#!/bin/sh -e\n{lines}".encode())
    assert run("--bring", top / "stack", "--", "./go") == "brought mine\n42\n"


def test_a_plug_ins_absolute_run_path_comes_before_its_own_folder(run, top):
    for folder, number in (("tuned", 2), ("plugins", 3)):
        build(top, f"in/{folder}/libtwo.so", f"int two(void) {{ return {number}; }}", "-shared")
    flags = ["-Lin/tuned", "-ltwo", f"-Wl,--disable-new-dtags,-rpath,{top}/in/tuned:$ORIGIN"]
    build(top, "in/plugins/libplug.so", "int factor(void) { return two(); }", "-shared", *flags)
    build(top, "in/model", HOST)
    assert run("--", "./model", "plugins/lib%s.so") == "42\n"


def test_a_program_that_the_job_unpacks_keeps_a_library_that_it_needs_by_its_path_over_a_move(lab, top):
    build(top, "in/libtwo.so", "int two(void) { return 2; }", "-shared")
    main = "int main(void) { while (access(getenv(\"HURRY\"), 0)) usleep(99999); putchar('0' + two()); }"
    build(top, "in/model", f"#include <stdlib.h>\n{main}", top / "in/libtwo.so")
    subprocess.run(["tar", "czf", "model.tgz", "--remove-files", "model"], cwd=top / "in", check=True)
    script(top / "in/go", b"#!/bin/sh -e\ntar xf model.tgz\n./model\n")
    job = LabJob(lab, top / "in", 1, ["./go"], lab.shared / "hurry-by-path")
    job.suffer(lab.kill)
    assert job.finish(top / "out")[1] == "2"
