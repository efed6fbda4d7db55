"""Which binaries are sure to compute the same on Intel's and AMD's processors."""

import subprocess

import pytest

from towline.programs.vendor import suits_any_vendor

NORM = """program norm
real :: x(4096)
read *, x
x = 1 / sqrt(x)
print *, sum(x)
end
"""


def build(tmp_path, name, text, *options):
    (tmp_path / name).write_text(text)
    compiler, built = "gfortran" if name.endswith(".f90") else "gcc", tmp_path / f"{name}.out"
    subprocess.run([compiler, *options, "-o", built, tmp_path / name, "-lm"], check=True)
    return built


@pytest.mark.parametrize(("options", "is_sure"), [("-O3", True), ("-Ofast", False), ("-Ofast -mavx2", False)])
def test_fast_math_ties_a_program_to_one_vendor(tmp_path, options, is_sure):
    assert suits_any_vendor([build(tmp_path, "norm.f90", NORM, *options.split())], []) == is_sure


@pytest.mark.parametrize(
    ("body", "is_sure"),
    [
        ("return exp(n);", True),
        ("return expl(n);", False),
        ('double x = n; __asm__("fsin" : "+t"(x)); return x;', False),
        ('return __builtin_cpu_is("amd");', False),
        ("return !dlopen(v[1], RTLD_NOW);", False),
        ("return system(v[1]);", False),
    ],
)
def test_so_does_any_code_that_differs_or_cannot_be_seen(tmp_path, body, is_sure):
    text = f"#include <dlfcn.h>\n#include <math.h>\n#include <stdlib.h>\nint main(int n, char **v) {{ {body} }}"
    assert suits_any_vendor([build(tmp_path, "m.c", text, "-O2")], []) == is_sure


def test_a_library_counts_and_a_script_is_never_sure(tmp_path):
    program = build(tmp_path, "m.c", "int main(void) {}")
    library = build(
        tmp_path, "l.c", "#include <math.h>\nfloat f(float x) { return 1 / sqrtf(x); }", "-Ofast", "-shared"
    )
    (tmp_path / "go.sh").write_text("#!/bin/sh\n./m.c.out\n")
    assert suits_any_vendor([program], [])
    assert not suits_any_vendor([program], [library]) and not suits_any_vendor([tmp_path / "go.sh"], [])
