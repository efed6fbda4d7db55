"""However a job looks for a file of the submitter's, it finds that file or fails. It never goes on without it.

The sites share this machine's system directories, so a submitter who has more is given it in a mount namespace.
"""

import os
import shutil
import subprocess

import pytest

from tests.end_to_end.test_installed_programs import HOST, build, lab, run, top, write
from tests.programs.test_resolve import script
from tests.support.lab import wait_until
from tests.support.scenario import LabJob

__all__ = ["lab", "run", "top"]

# Each prints the file whose name is in `name`, or says that it is absent.
IN_C = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
int main(void) {
    char name[4096], text[64] = "absent\n";
    struct stat status;
    fscanf(fopen("name", "r"), "%s", name);
    long result = SYS_stat;
    asm volatile("syscall" : "+a"(result) : "D"(name), "S"(&status) : "rcx", "r11", "memory");
    if (!result) text[read(open(name, O_RDONLY | O_CLOEXEC), text, 63)] = 0;
    fputs(text, stdout);
}
"""
IN_GO = """package main
import ("fmt"; "os"; "sync")
func main() {
    name, _ := os.ReadFile("name")
    texts, group := make([]string, 16), sync.WaitGroup{}
    for i := range texts {
        group.Add(1)
        go func(i int) {
            defer group.Done()
            text, err := os.ReadFile(string(name))
            if texts[i] = string(text); err != nil { texts[i] = "absent\\n" }
        }(i)
    }
    group.Wait()
    for _, text := range texts { if text != texts[0] { panic(text) } }
    fmt.Print(texts[0])
}
"""
# `os/user` makes it dynamically linked.
STARTS_A_COMMAND = """package main
import ("fmt"; "os"; "os/exec"; _ "os/user")
func main() {
    said, _ := exec.Command("echo", "started").Output()
    own, _ := os.Executable()
    fmt.Print(string(said), own)
}
"""
READS_ON = """package main
import ("fmt"; "os"; "os/exec"; _ "os/user"; "time")
func main() {
    own, _ := os.Executable()
    fmt.Fprintln(os.Stderr, "begun")
    texts := make(chan []byte)
    for i := 0; i < 4; i++ {
        go func() {
            for done := false; !done; time.Sleep(50 * time.Millisecond) {
                _, err := os.Stat(os.Getenv("HURRY"))
                done = err == nil
                if _, err := os.Stat(own); err != nil { panic(err) }
            }
            text, _ := os.ReadFile(os.Args[1])
            texts <- text
        }()
    }
    fmt.Print(os.Args[1], " ")
    for i := 0; i < 4; i++ { os.Stdout.Write(<-texts) }
    said, _ := exec.Command(own + ".sh").Output()
    fmt.Print(string(said))
}
"""
ICONV = r"""
#include <iconv.h>
#include <stdio.h>
int main(void) {
    char text[] = "\xa4\xa2", out[9] = "", line[4096], *from = text, *to = out;
    size_t left = 2, room = 8;
    iconv(iconv_open("UTF-8", "EUC-JP"), &from, &left, &to, &room);
    puts(out);
    for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
        if (strstr(line, "/gconv/")) puts(strstr(line, "/bundle-") ? "brought" : "site");
}
"""

# Prints how many files each of the C library's walkers finds in a folder.
WALKERS = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <stdio.h>
static int files;
static int note(const char *path, const struct stat *status, int kind) { return files += kind == FTW_F, 0; }
static int scan(int at, const char *path) {
    struct dirent **names;
    for (int left = scandirat(at, path, &names, 0, 0); left-- > 0;)
        if (names[left]->d_type == DT_REG) files++;
        else if (*names[left]->d_name != '.') scan(openat(at, path, O_PATH), names[left]->d_name);
}
int main(int count, char **words) {
    char pattern[4096], *path = words[2];
    glob_t found = {0};
    if (!strcmp(words[1], "ftw")) ftw(path, note, 16);
    if (!strcmp(words[1], "nftw")) nftw(path, (void *)note, 16, FTW_CHDIR);
    if (!strcmp(words[1], "scandirat")) scan(AT_FDCWD, path);
    sprintf(pattern, "%s/*/*/*", path);
    if (!strcmp(words[1], "glob")) glob(pattern, 0, 0, &found);
    FTS *tree = strcmp(words[1], "fts") ? 0 : fts_open(words + 2, FTS_PHYSICAL, 0);
    for (FTSENT *entry; tree && (entry = fts_read(tree));) files += entry->fts_info == FTS_F;
    printf("%s %d\n", words[1], files + (int)found.gl_pathc);
}
"""


def submitter_has(mounted, commands):
    """A prefix for `towline`. `commands` run in that directory, and change it for the submitter alone."""
    copy = f"mkdir -p ../copy; mount -t tmpfs tmpfs ../copy; cd ../copy; cp -RP {mounted}/. ."
    return ["unshare", "-rm", "sh", "-ec", f'({copy}; {commands}; mount --bind . {mounted}); exec "$@"', "-"]


def build_reader(top, kind):
    if kind.startswith("go"):
        write(top, {"reader.go": IN_GO.replace('"sync"', '"sync"; _ "os/user"') if kind == "go-dynamic" else IN_GO})
        subprocess.run(["go", "build", "-o", "in/reader", "reader.go"], cwd=top, check=True)
    else:
        build(top, "in/reader", IN_C, kind)
    script(top / "in/go", b"#!/bin/sh\nn=der; ./rea$n\necho went on\n")


@pytest.mark.parametrize("kind", ["-static", "-static-pie", "go", "go-dynamic"])
def test_a_static_or_go_program_sees_what_the_submitter_had(run, top, kind):
    build_reader(top, kind)
    write(top, {"common/overrides": "found\n", "in/name": str(top / "common/overrides")})
    reason = run("--", "./go", fails=True)
    assert f"--bring {top}/common/overrides," in reason and "absent" not in reason
    assert run("--bring", top / "common", "--", "./go") == "found\nwent on\n"
    write(top, {"in/name": "../common/overrides"})
    assert run("--bring", top / "common/overrides", "--", "./go") == "found\nwent on\n"
    write(top, {"in/name": "../common/none"})
    assert run("--", "./go") == "absent\nwent on\n"


@pytest.mark.parametrize("link", ["-pie", "-static"])
def test_each_walker_of_the_c_library_finds_all_of_a_brought_folder(run, top, link):
    """Each has a folder of its own, which no other has laid out on the node."""
    walkers = ("ftw", "nftw", "scandirat", "glob", "fts")
    write(top, {f"data/{each}/{year}/daily/{day}": "1" for each in walkers for year in "ab" for day in "123"})
    write(top, {"data/near/deep/table": "found\n", "in/own/a/daily/1": "1"})
    build(top, "in/walk", WALKERS, link)
    shutil.copy(shutil.which("busybox"), top / "in")
    lines = [*(f"./walk {each} {top}/data/{each}" for each in walkers), "./walk scandirat $PWD/own"]
    lines += [f"cd {top}/data/near", f"{top}/in/busybox cat deep/table"]
    printed = run("--bring", top / "data", "--", "sh", "-c", "; ".join(lines))
    assert printed.splitlines() == [*(f"{each} 6" for each in walkers), "scandirat 1", "found"]


def test_a_static_tool_is_shown_the_submitters_paths_and_can_use_them(run, top):
    """The site has none of the folders above the input directory."""
    write(top, {"in/era5/wind": "1\n", "data/sub/table": "2\n"})
    for link, text in {"data/whole": "data/sub", "logical": "in", "in/forcing": "logical/era5"}.items():
        (top / link).symlink_to(top / text)
    for folder in ("in", "data"):
        shutil.copy(shutil.which("busybox"), top / folder)
    lines = (
        *("$b realpath $PWD/era5/wind forcing/wind", "$b md5sum $PWD/era5/wind", "$b sh -c 'echo $PWD'"),
        *("$b mkdir -p $PWD/era5", "$b sh -c 'mkdir -p $(pwd -P)/era5'", f"{top}/data/busybox readlink /proc/self/exe"),
        *(f"cd {top}/data/sub", "$b pwd -P", "$b realpath ../whole/table", "$b readlink ../whole", "cd $TMPDIR"),
        *('[ "$($b pwd -P)" = "$(pwd -P)" ]', '[ "$($b realpath .)" = "$(pwd -P)" ]'),
    )
    write(top, {"in/go": "\n".join(("set -e; b=$PWD/busybox", *lines))})
    env = os.environ | {"TMPDIR": str(top / "home"), "PWD": str(top / "in")}
    wanted = subprocess.check_output(["sh", "go"], cwd=top / "in", env=env, text=True)
    assert run("--bring", top / "data", "--", "sh", "go") == wanted


def test_a_static_tool_finds_the_brought_folder_that_it_was_shown_and_may_not_change_it(run, top):
    write(top, {"data/sub/table": "2\n"})
    shutil.copy(shutil.which("busybox"), top / "in")
    tool = "--bring", top / "data", "--", "sh", "-c", f'b=$PWD/busybox; cd {top}/data/sub; $b sh -c "$0"'
    assert run(*tool, "mkdir -p $(pwd -P) && cat table") == "2\n"
    for change in ("mkdir", "echo >"):
        assert f"tried to change {top}/data/sub/new" in run(*tool, f"{change} $(pwd -P)/new; true", fails=True)


def test_a_static_launcher_starts_the_brought_program_and_script_beside_it(run, top):
    """The program needs a brought library, and writes a file, which it could not while it was traced."""
    sources = {
        "-shared -o libseven.so": "int seven() { return 7; }",
        "-o model -L. -lseven -Wl,-rpath,$ORIGIN": """#include <stdio.h>
            #include <stdlib.h>
            int main(int count, char **words) {
                fprintf(fopen("made", "w"), "%s %d %d %s %s\\n", *words, seven(), count, words[count - 1], getenv("A"));
            }""",
        "-static -o launch": """#include <string.h>
            int main(int count, char **words) {
                char path[4096] = "";
                readlink("/proc/self/exe", path, 4000), strcpy(strrchr(path, '/') + 1, words[1]);
                return execv(path, words + 1);
            }""",
    }
    write(top, {"tools/script": '#!/bin/sh\necho "$0 $1"\n'})
    (top / "tools/script").chmod(0o755)
    for options, code in sources.items():
        subprocess.run(["cc", "-w", "-xc", "-", *options.split()], input=code, text=True, cwd=top / "tools", check=True)
    line = f"A=b {top}/tools/launch model $(seq 3000); cat made; {top}/tools/launch script one"
    assert run("--bring", top / "tools", "--", "sh", "-c", line) == f"model 7 3001 3000 b\n{top}/tools/script one\n"


def test_a_static_launchers_program_gets_its_library_from_the_end_of_a_long_path(run, top):
    sources = {
        "-shared -o new/libgrid.so": "int levels() { return 7; }",
        "-shared -o libgrid.so": "int levels() { return 1; }",
        "-o model -L. -lgrid -Wl,--enable-new-dtags,-rpath,$ORIGIN": 'int main() { printf("%d\\n", levels()); }',
        "-static -o launch": f'int main(int count, char **words) {{ execv("{top}/tools/model", words); }}',
    }
    (top / "tools/new").mkdir(parents=True)
    for options, code in sources.items():
        command = ["cc", "-w", "-include", "stdio.h", "-include", "unistd.h", "-xc", "-", *options.split()]
        subprocess.run(command, input=code, text=True, cwd=top / "tools", check=True)
    path = "".join(f"/opt/software/some/long/package-{index}/lib:" for index in range(150))
    line = f"LD_LIBRARY_PATH={path}{top}/tools/new:$LD_LIBRARY_PATH {top}/tools/launch; true"
    assert run("--bring", top / "tools", "--", "sh", "-c", line) == "7\n"


def test_a_dynamically_linked_go_program_bears_a_signal_and_knows_its_own_path(run, top):
    write(top, {"tool.go": STARTS_A_COMMAND})
    subprocess.run(["go", "build", "-o", "in/tool", "tool.go"], cwd=top, check=True)
    assert run("--", "sh", "-c", "./tool; echo") == f"started\n{top}/in/tool\n"


def test_no_image_holds_a_dynamically_linked_go_program_so_it_keeps_the_submitters_paths(lab, top):
    write(top, {"tool.go": READS_ON, "in/table": "7"})
    script(top / "in/tool.sh", b"#!/bin/sh\necho 8\n")
    subprocess.run(["go", "build", "-o", "in/tool", "tool.go"], cwd=top, check=True)
    job = LabJob(lab, top / "in", 1, ["sh", "-c", "busybox env ./tool $PWD/table; true"], lab.shared / "hurry-go")
    wait_until(lambda: "is a Go program" in lab.towline("history", job.id).stdout, 120, "a refused cut")
    assert job.finish(top / "out")[1] == f"{top}/in/table 77778\n"


def test_a_path_that_a_static_program_is_given_and_never_uses_fails_nothing(run, top, monkeypatch):
    build_reader(top, "-static")
    write(top, {"common/overrides": "found\n", "in/name": "none"})
    monkeypatch.setenv("SCRATCH_AREA", str(top / "common/overrides"))
    assert run("--", "./go") == "absent\nwent on\n"
    write(top, {"in/name": str(top / "common/overrides")})
    assert f"--bring {top}/common/overrides," in run("--", "./go", fails=True)


def test_a_raw_call_in_a_dynamic_program_never_finds_the_submitters_file_absent(run, top):
    build_reader(top, "-pie")
    write(top, {"common/overrides": "found\n", "in/name": str(top / "common/overrides")})
    assert f"--bring {top}/common/overrides," in run("--", "./go", fails=True)
    assert "raw system calls" in run("--bring", top / "common", "--", "./go", fails=True)
    write(top, {"in/name": str(top / "common/none")})
    assert run("--", "./go") == "absent\nwent on\n"


def test_a_static_command_travels_and_has_the_submitters_time_zone(run, top, monkeypatch):
    (top / "tools").mkdir()
    shutil.copy(shutil.which("busybox"), top / "tools/date")
    monkeypatch.setenv("PATH", f"{top}/tools:{os.environ['PATH']}")
    monkeypatch.delenv("TZ", raising=False)
    mount = 'mount --bind /usr/share/zoneinfo/Asia/Tokyo /etc/localtime && exec "$@"'
    assert run("--", "sh", "-c", "date -d @0 +%H", prefix=["unshare", "-rm", "sh", "-c", mount, "-"]) == "09\n"


@pytest.mark.parametrize("software", ["mine", "site"])
def test_a_sites_program_does_not_miss_a_system_file_in_silence(run, top, software):
    script(top / "in/go", b"#!/bin/sh\nc=at; n=usr/share/misc; c$c /$n/table 2>/dev/null || echo absent\n")
    prefix, options = submitter_has("/usr/share/misc", "echo found > table"), ["--software", software]
    assert "--bring /usr/share/misc/table," in run(*options, "--", "./go", fails=True, prefix=prefix)
    assert run(*options, "--bring", "/usr/share/misc/table", "--", "./go", prefix=prefix) == "found\n"


def test_the_sites_compiler_works_and_does_not_miss_a_header_in_silence(run, top):
    write(
        top,
        {"in/p.c": '#include <stdio.h>\nint main() {\n#if __has_include(<net/tuning.h>)\nputs("tuned");\n#endif\n}'},
    )
    command = ["--", "sh", "-c", "gcc p.c -lm -o p && ./p && echo done"]
    assert run(*command, prefix=submitter_has("/usr/include/net", "true")) == "done\n"
    prefix = submitter_has("/usr/include/net", "touch tuning.h")
    assert "--bring /usr/include/net/tuning.h," in run(*command, fails=True, prefix=prefix)


def test_perl_has_the_submitters_modules(run):
    prefix = submitter_has("/usr/share/perl5", "echo 'sub factor { 2 } 1' > Tuning.pm")
    code = "use POSIX; print 21 * (eval { require Tuning } ? factor() : 1), eval { require None } ? '' : qq(\\n)"
    assert run("--", "perl", "-e", code, prefix=prefix) == "42\n"


@pytest.mark.parametrize("command", ["gcc-99", "qsub"])
def test_a_compiler_or_queue_command_that_the_site_lacks_fails_the_job(run, top, command):
    script(top / "in/go", f"#!/bin/sh\nPATH=/usr/sbin; command -v {command} || echo absent\n".encode())
    assert "which existed" in run(
        "--", "./go", fails=True, prefix=submitter_has("/usr/sbin", f"cp /bin/true {command}")
    )


def test_csh_finds_a_command_that_only_the_submitter_has(run, top):
    script(top / "in/go", b"#!/usr/bin/tcsh -f\nsetenv PATH /usr/sbin\ngreet hello\n")
    prefix = submitter_has("/usr/sbin", "cp /bin/echo greet")
    assert run("--bring", "/usr/sbin/greet", "--", "./go", prefix=prefix) == "hello\n"


def test_a_listing_beyond_the_survey_is_the_sites_only_on_the_submitters_file_system(run, top):
    script(top / "in/go", b"#!/bin/sh\nn=usr/share/doc; for file in /$n/bash/*; do echo $file; done\n")
    assert "/usr/share/doc/bash/copyright" in run("--", "./go")
    make = (
        'mount -t tmpfs tmpfs /usr/share/doc && mkdir /usr/share/doc/bash && touch /usr/share/doc/bash/x && exec "$@"'
    )
    assert "--bring /usr/share/doc/bash," in run(
        "--", "./go", fails=True, prefix=["unshare", "-rm", "sh", "-c", make, "-"]
    )


def test_a_directory_that_a_script_names_is_surveyed(run, top):
    script(top / "in/go", b"#!/bin/sh\nls /usr/share/doc/bash | grep -c copyright\n")
    assert run("--", "./go", prefix=submitter_has("/usr/share/doc/bash", "true")) == "1\n"


def test_a_nameless_file_in_tmp_is_no_listing_of_it(run, top):
    build(top, "in/model", '#include <stdio.h>\nint main(void) { puts(tmpfile() ? "made" : "failed"); }')
    assert run("--", "./model") == "made\n"
    assert "--bring /tmp," in run("--", "ls", "/tmp", fails=True)


def test_an_input_in_shared_memory_is_not_absent(run, top):
    script(top / "in/go", b"#!/bin/sh\n[ -e /dev/shm/forcing ] || echo absent\n")
    make = 'mount -t tmpfs tmpfs /dev/shm && touch /dev/shm/forcing && exec "$@"'
    prefix = ["unshare", "-rm", "sh", "-c", make, "-"]
    assert "--bring /dev/shm/forcing," in run("--", "./go", fails=True, prefix=prefix)
    assert run("--bring", "/dev/shm/forcing", "--", "./go", prefix=prefix) == ""


def test_a_login_file_that_holds_a_secret_is_not_replaced_by_the_sites(run, top):
    write(top, {"home/.bashrc": "export API_TOKEN=0123456789\nexport DT=300\n"})
    assert f"--bring {top}/home/.bashrc," in run("--", "bash", "-c", ". ~/.bashrc; echo $DT", fails=True)


def test_a_library_that_only_the_loaders_cache_leads_to_is_not_absent(run, top):
    build(top, "extras/libplug.so.1", "int factor(void) { return 2; }", "-shared", "-Wl,-soname,libplug.so.1")
    build(top, "in/model", HOST)
    make = f'/sbin/ldconfig -X -i -C {top}/cache {top}/extras && mount --bind {top}/cache /etc/ld.so.cache && exec "$@"'
    prefix = ["unshare", "-rm", "sh", "-c", make, "-"]
    assert f"--bring {top}/extras/libplug.so.1," in run("--", "./model", "lib%s.so.1", fails=True, prefix=prefix)
    assert run("--bring", top / "extras", "--", "./model", "lib%s.so.1", prefix=prefix) == "42\n"
    assert "libplug.so.1" in run("--", "sh", "-c", "n=config; /sbin/ld$n -p", prefix=prefix)


def test_a_plug_ins_absolute_rpath_does_not_lead_to_the_sites_library(lab, run, top):
    shared = lab.shared / top.name
    link = ["-shared", f"-L{shared}", f"-Wl,--disable-new-dtags,-rpath,{shared}"]
    for directory, digit in ((shared, 1), (top / "mine", 2)):
        build(top, directory / "libinner.so", f"int inner(void) {{ return {digit}; }}", "-shared")
        build(top, directory / "libouter.so", f"int outer(void) {{ return {digit} * inner(); }}", *link, "-linner")
    build(top, "in/libplug.so", "int factor(void) { return outer(); }", *link, "-louter")
    build(top, "in/model", HOST)
    prefix = ["unshare", "-rm", "sh", "-c", f'mount --bind {top}/mine {shared} && exec "$@"', "-"]
    assert run("--", "./model", "./lib%s.so", prefix=prefix) == "84\n"


def test_iconv_uses_the_submitters_modules_also_if_it_first_needs_them_after_a_move(lab, top):
    wait = 'iconv_open("UTF-8", "UTF-8"); while (access(getenv("HURRY"), 0)) usleep(99999);\n    iconv(iconv_open'
    build(top, "in/model", ICONV.replace("iconv(iconv_open", wait), "-include", "stdlib.h", "-include", "string.h")
    job = LabJob(lab, top / "in", 1, ["./model"], lab.shared / "hurry-iconv")
    job.suffer(lab.kill)
    assert set(job.finish(top / "out")[1].split()) == {"あ", "brought"}


def test_a_locale_that_a_script_names_travels_and_any_other_fails_the_job(run, top):
    archive = f"localedef --prefix={top} -i sv_SE -f UTF-8 sv_SE.UTF-8; cp {top}/usr/lib/locale/locale-archive ."
    (top / "usr/lib/locale").mkdir(parents=True)
    prefix = submitter_has("/usr/lib/locale", archive)
    script(top / "in/named", b"#!/bin/sh\nprintf 'B\\na\\n' | LC_ALL=sv_SE.UTF-8 sort\n")
    script(top / "in/built", b"#!/bin/sh\nn=sv; printf 'B\\na\\n' | LC_ALL=${n}_SE.UTF-8 sort\n")
    assert run("--", "./named", prefix=prefix) == "a\nB\n"
    script(top / "in/unnamed", b"#!/bin/sh\nn=rt; printf 'B\\na\\n' | so$n\n")
    assert run("--", "./unnamed", prefix=[*prefix, "env", "-u", "LC_ALL", "LANG=sv_SE.UTF-8"]) == "a\nB\n"
    path = run("--", "./built", fails=True, prefix=prefix).partition("--bring ")[2].partition(",")[0]
    assert run("--bring", path, "--", "./built", prefix=prefix) == "a\nB\n"


def test_data_among_a_sites_software_must_not_change_over_a_move(lab, top):
    (data := lab.shared / "site-packages/table").parent.mkdir()
    data.write_text("1\n")
    (top / "in/name").write_text(str(data))
    script(top / "in/go", b'#!/bin/sh\ncat $(cat name); until [ -e "$HURRY" ]; do sleep 0.1; done; cat $(cat name)\n')
    job = LabJob(lab, top / "in", 1, ["./go"], hurry := lab.shared / "hurry-data")
    job.suffer(lambda pilot: (data.write_text("2\n"), lab.kill(pilot)))
    hurry.touch()
    lab.towline("wait", job.id, check=False)
    assert f"{data}, which the program reads, differs" in lab.towline("status", job.id).stdout


def test_the_folder_that_mamba_run_lists_is_there_and_empty(run):
    assert run("--", "sh", "-c", "ls ~/.cache/mamba/proc && echo listed") == "listed\n"


def test_the_folder_that_mamba_run_lists_follows_the_users_variable(run, top):
    lister, moved = "ls $XDG_CACHE_HOME/mamba/proc && echo listed", ["env", f"XDG_CACHE_HOME={top}/scratch/xdg/"]
    assert run("--", "sh", "-c", lister, prefix=moved) == "listed\n"
    probe = "echo >$XDG_CACHE_HOME/mamba/proc/.mamba-is-writable-check-delete-me || echo read-only"
    assert run("--", "sh", "-c", probe, prefix=moved) == "read-only\n"


def test_a_directory_that_is_only_opened_fails_nothing(run, top):
    write(top, {"other/result": "other\n", "in/result": "own\n"})
    script(top / "in/go", b"#!/bin/sh -e\ntar cf $TMPDIR/all.tar -C .. in/result\ntar xOf $TMPDIR/all.tar\n")
    assert run("--", "./go") == "own\n"
    script(top / "in/go", b"#!/bin/sh -e\nexec 5<..\ncat /dev/fd/5/in/result\nn=her; cat /proc/self/fd/5/ot$n/result\n")
    assert f"--bring {top}/other/result," in run("--", "./go", fails=True)
    assert run("--bring", top / "other", "--", "./go") == "own\nother\n"
    script(top / "in/go", b"#!/bin/sh\ntar cf $TMPDIR/all.tar -C .. .\n")
    assert f"--bring {top}," in run("--", "./go", fails=True)


# Opens the parent directory, waits for the test, and then uses it as a base, or lists it.
HOLDS_PARENT = r"""
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    int parent = open("..", O_RDONLY | O_DIRECTORY);
    while (getenv("HURRY") && access(getenv("HURRY"), F_OK)) usleep(99999);
    if (count > 1) return !readdir(fdopendir(parent));
    int found = !faccessat(parent, "in/holder", X_OK, 0);
    fchdir(parent);
    printf("%d %s\n", found, getcwd(0, 0));
}
"""


def test_an_opened_directory_serves_after_a_move_and_is_never_listed_as_empty(lab, run, top):
    build(top, "in/holder", HOLDS_PARENT)
    job = LabJob(lab, top / "in", 1, ["./holder"], lab.shared / "hurry-parent")
    job.suffer(lab.kill)
    assert job.finish(top / "out")[1] == f"1 {top}\n"
    assert f"--bring {top}," in run("--", "./holder", "list", fails=True)


def test_the_settings_of_an_environments_openssl_are_the_machines(run, top):
    write(top, {"env/ssl/openssl.cnf": "# as installed\n"})
    script(top / "in/go", b"#!/bin/sh\nn=nv; cat ../e$n/ssl/openssl.cnf || echo defaults\n")
    assert run("--", "./go") == "defaults\n"
