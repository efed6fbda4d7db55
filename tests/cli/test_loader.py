"""Programs that a job starts through the dynamic loader."""

import subprocess

import pytest

from tests.end_to_end.test_installed_programs import build

LOADER = "/lib64/ld-linux-x86-64.so.2"
BUILD = """mkdir lib
cc -shared -fPIC -xc - -o lib/libanswer.so <<'END'
char large[1 << 25] = {[1 << 24] = 42};
int answer(void) { return large[1 << 24]; }
END
cc -xc - -Llib -lanswer -o model <<'END'
#include <stdio.h>
int answer(void);
int main(int count, char **words) { printf("%d %s", answer(), words[count - 1]); }
END
"""


@pytest.mark.parametrize("options", ["--library-path lib", "--inhibit-cache --argv0 name --library-path $PWD/lib"])
def test_the_loader_takes_a_library_path_of_the_jobs(towline, options):
    subprocess.run(["sh", "-ec", BUILD], cwd=towline.cwd, check=True)
    script = f"LD_LIBRARY_PATH= {LOADER} {options} ./model --library-path own"
    assert towline("run", "-n", 1, "--env=LD_LIBRARY_PATH=lib", "--", "sh", "-c", script).stdout.strip() == "42 own"


def test_on_one_machine_the_jobs_own_library_path_chooses_the_build(towline, tmp_path):
    for name in ("linked", "chosen"):
        build(tmp_path, f"{name}/libz.so.1", f'char made[] = "{name}";', "-shared", "-Wl,-soname,libz.so.1")
    source = '#include <dlfcn.h>\nint main(void) { puts(dlsym(0, "made") ?: "system"); }'
    build(towline.cwd, "model", source, tmp_path / "linked/libz.so.1", f"-Wl,-rpath,{tmp_path}/linked")
    places = "/nowhere", tmp_path / "chosen", "/usr/lib/x86_64-linux-gnu", f"{tmp_path}/linked:{tmp_path}/chosen"
    script = "; ".join(f"LD_LIBRARY_PATH={place} ./model" for place in places)
    assert towline("run", "-n", 1, "--", "sh", "-c", script).stdout.split() == ["linked", "chosen", "system", "linked"]


def test_a_link_on_the_library_path_leads_to_the_build_that_was_submitted(towline, tmp_path):
    build(tmp_path, "v1/libtides.so", 'char made[] = "submitted";', "-shared")
    source = "extern char made[];\nint main(void) { puts(made); }"
    build(towline.cwd, "model", source, f"-L{tmp_path}/v1", "-ltides", f"-Wl,-rpath,{tmp_path}/v1")
    script = f"until [ -e go ]; do sleep 0.1; done; LD_LIBRARY_PATH={tmp_path}/$(echo current) ./model"
    (tmp_path / "current").symlink_to("v1")
    towline("submit", "-n", 1, "--", "sh", "-c", script)
    build(tmp_path, "v1/libtides.so", 'char made[] = "rebuilt..";', "-shared")
    (towline.cwd / "go").touch()
    towline("put", "last", "go")
    towline("wait", "last")
    assert towline("logs", "last").stdout.split() == ["submitted"]
