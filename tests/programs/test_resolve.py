import subprocess
import sys

import pytest

from towline.client import Job, Refusal
from towline.client.members import expand

CLONES = '__attribute__((target_clones("avx512f", "default")))'
MAIN = '#include <stdlib.h>\nint helper(void); int main(void) { return helper() + !getenv("TIDE_GAUGE"); }'


def compile_c(directory, output, source, *flags, compiler="cc"):
    command = [compiler, "-x", "c", "-", "-x", "none", "-o", output, "-Wl,--no-as-needed", *flags]
    subprocess.run(command, cwd=directory, input=source, text=True, check=True)


def script(path, text):
    path.write_bytes(text)
    path.chmod(0o755)


def member(directory, *command, **fields):
    return expand(Job(command=list(command), ranks=2, input=str(directory), **fields))[0]


def brought(found):
    """The submitter's files and directories in a member's bundle."""
    return {
        source for name, source in found.bundle.items() if name.startswith("root/") and not isinstance(source, bytes)
    }


@pytest.fixture
def inputs(tmp_path):
    """Holds `model`, which needs MPICH and a library from elsewhere."""
    (tmp_path / "in").mkdir()
    compile_c(tmp_path, "libhelper.so", "int helper(void) { return 0; }", "-shared")
    compile_c(tmp_path, "in/model", MAIN, "-L.", "-lhelper", f"-Wl,-rpath,{tmp_path}", compiler="mpicc.mpich")
    return tmp_path / "in"


def test_libraries_travel_but_not_glibc_or_mpi(inputs):
    found = member(inputs, "./model")
    assert (found.spec.programs[0].executable, found.spec.programs[0].source) == ("model", "input")
    assert brought(found) == {inputs.parent / "libhelper.so"}


def test_a_program_outside_the_inputs_travels(inputs, tmp_path):
    (tmp_path / "empty").mkdir()
    found = member(tmp_path / "empty", str(inputs / "model"))
    assert (found.spec.programs[0].executable, found.spec.programs[0].source) == (f"root{inputs}/model", "bundle")
    assert brought(found) == {inputs / "model", tmp_path / "libhelper.so"}


@pytest.mark.parametrize("search", ["{top}/{{member}}-lib", "../{{member}}-lib"])
def test_members_that_share_a_program_each_bring_the_libraries_on_their_own_path(tmp_path, search):
    for number in (1, 2):
        (tmp_path / f"{number}-lib").mkdir()
        (tmp_path / f"{number}").mkdir()
        compile_c(tmp_path, f"{number}-lib/libhelper.so", f"int helper(void) {{ return {number}; }}", "-shared")
    compile_c(tmp_path, "model", MAIN, "-L1-lib", "-lhelper")
    env = {"LD_LIBRARY_PATH": search.format(top=tmp_path)}
    job = Job(command=[str(tmp_path / "model")], ranks=1, input=f"{tmp_path}/{{member}}", array="1-2", env=env)
    for number, each in enumerate(expand(job), 1):
        assert brought(each) == {tmp_path / "model", tmp_path / f"{number}-lib/libhelper.so"}


def test_an_activated_environment_travels_whatever_its_directory_is_called(tmp_path):
    environment = tmp_path / "activate-me"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", environment], check=True)
    (tmp_path / "in").mkdir()
    script(tmp_path / "in/start.sh", f"#!/bin/sh\n. {environment}/bin/activate\npython model.py\n".encode())
    assert environment / "lib" in brought(member(tmp_path / "in", "./start.sh", software="mine"))


def test_the_libraries_of_a_binary_that_a_script_starts_travel(inputs):
    script(inputs / "start.sh", b'#!/bin/sh\n# was: mpiexec -n 4 model\ncp a b\n"$PWD/model" > log\n')
    for command in (["./start.sh"], ["sh", "start.sh"], ["env", "A=1", "./model"]):
        assert brought(member(inputs, *command)) == {inputs.parent / "libhelper.so"}


def test_what_cannot_run_is_refused_with_the_remedy(inputs):
    compile_c(inputs, "static", "int main(void) { return 0; }", "-static")
    compile_c(inputs, "libmpi.so.40", "int helper(void) { return 0; }", "-shared", "-Wl,-soname,libmpi.so.40")
    compile_c(inputs, "openmpi", MAIN, "libmpi.so.40", f"-Wl,-rpath,{inputs}")
    (inputs / "4.0").mkdir()
    old = "int mca_mtl_ofi_component; int helper(void) { return 0; }"
    compile_c(inputs / "4.0", "libmpi.so.40", old, "-shared", "-Wl,-soname,libmpi.so.40")
    compile_c(inputs, "old-openmpi", MAIN, "4.0/libmpi.so.40", f"-Wl,-rpath,{inputs}/4.0")
    script(inputs / "windows.sh", b"#!/bin/sh\r\n./model\r\n")
    script(inputs / "nested.sh", b"#!/bin/sh\n\n  mpiexec -n 4 ./model\n")
    script(inputs / "cut-short", (inputs / "model").read_bytes()[:100])
    script(inputs / "arm", (inputs / "model").read_bytes().replace(b"\x03\x00\x3e\x00", b"\x03\x00\xb7\x00", 1))
    script(inputs / "modules.sh", b"#!/bin/bash\nmodule purge; module load netcdf\n./model\n")
    (inputs / "data").touch()
    (inputs.parent / "libhelper.so").unlink()
    causes = {
        "./absent": "was not found in",
        "./static": "statically linked.*drop -static",
        "./openmpi": "without libfabric.*--open-mpi",
        "./old-openmpi": r"an Open MPI before version 4\.1.*--open-mpi",
        "./windows.sh": "Windows line endings",
        "./nested.sh": "line 3, calls mpiexec",
        "./modules.sh": "calls `module load`.*before you submit",
        "./libmpi.so.40": "is a library",
        "./cut-short": "damaged",
        "./arm": "built for AARCH64",
        "./data": "not executable",
        "./model": "needs libhelper.so",
        "mpirun": "takes the place of mpirun",
    }
    for program, cause in causes.items():
        with pytest.raises(Refusal, match=cause):
            member(inputs, program)


@pytest.mark.parametrize(
    ("option", "attribute", "needs"),
    [("-march=haswell", "", []), ("-march=skylake-avx512", "", ["avx512f"]), ("-O3", CLONES, [])],
)
def test_a_binary_that_uses_avx512_without_asking_is_noticed(tmp_path, option, attribute, needs):
    loops = "for (int i = 0; i < 4096; i++) a[i] = a[i] * b[i] + c[i], b[i] += c[i], c[i] *= a[i];"
    source = f"double a[4096], b[4096], c[4096]; {attribute} void step(void) {{ {loops} }} int main(void) {{ step(); }}"
    compile_c(tmp_path, "model", source, "-O3", "-mprefer-vector-width=512", option)
    assert member(tmp_path, "./model").spec.compiled_for == needs


def test_a_script_that_sets_up_a_sites_modules_itself_is_accepted(tmp_path):
    script(tmp_path / "a.sh", b"#!/bin/bash -l\nmodule load netcdf\n")
    script(tmp_path / "b.sh", b"#!/bin/sh\n. /etc/profile.d/modules.sh\nmodule load netcdf\n")
    script(tmp_path / "c.sh", b"#!/bin/sh\n# module load netcdf\necho module load netcdf\n")
    for name in ("./a.sh", "./b.sh", "./c.sh"):
        assert member(tmp_path, name).spec.programs[0].source == "input"


def test_an_mpich_that_towlines_cannot_replace_is_refused(tmp_path):
    compile_c(tmp_path, "libmpi_abi.so.1", "", "-shared", "-Wl,-soname,libmpi_abi.so.1")
    compile_c(tmp_path, "standard", "int main(void) {}", "libmpi_abi.so.1", "-Wl,-rpath,$ORIGIN")
    compile_c(tmp_path, "static", 'const char *name = "MPIR_Init_thread"; int main(void) {}')
    for program, cause in (("./standard", "standard ABI.*with mpicc"), ("./static", "linked in statically.*libmpi.so")):
        with pytest.raises(Refusal, match=cause):
            member(tmp_path, program)


def test_an_empty_cell_is_refused_if_the_program_builds_its_variables_name(tmp_path):
    compile_c(tmp_path, "model", 'char *prefix = "TOWLINE_PARAMETER_", *name = "VISCOSITY"; int main(void) {}')
    (table := tmp_path / "table.csv").write_text("viscosity,depth,remark\n1,2,\n")
    member(tmp_path, "./model", parameters=str(table))
    table.write_text("viscosity,depth,remark\n1,2,x\n,2,x\n")
    with pytest.raises(Refusal, match="no value for 'viscosity'"):
        member(tmp_path, "./model", parameters=str(table))


def test_a_script_may_name_a_static_tool_but_no_static_mpi_program(inputs):
    compile_c(inputs, "tool", "int main(void) { return 0; }", "-static")
    compile_c(inputs, "parallel", 'char name[] = "MPI_Init"; int main(void) { return 0; }', "-static", "-s")
    script(inputs / "start.sh", b"#!/bin/sh\n./tool\n./model\n")
    assert brought(member(inputs, "./start.sh")) == {inputs.parent / "libhelper.so"}
    with pytest.raises(Refusal, match=r"parallel is statically linked.*drop -static"):
        member(inputs, "sh", "-c", "./tool; ./parallel")
