"""Scripts that do not run as they would under their queue, or in a shell."""

import subprocess

from tests.known_issues.runner import known_issue
from tests.known_issues.test_steps import passes_the_check

BATCH = "#!/bin/bash\n#SBATCH -n 1\n"


def run(towline, *words):
    command = [towline.program, "run", *map(str, words)]
    return subprocess.run(command, cwd=towline.cwd, env=towline.env, input="", capture_output=True, text=True)


def test_the_echo_of_data_that_goes_to_a_file_is_no_success(towline):
    (towline.cwd / "job").write_text(f'{BATCH}set -v\nsrun true\ncat >namelist <<EOF\nlast = "NORMAL END"\nEOF\n')
    assert not passes_the_check(towline, ["job"], "NORMAL END")


@known_issue("mpiexec-dies-of-sigalrm")
def test_mpiexec_passes_sigalrm_on(towline):
    towline.script("model", "trap 'exit 0' ALRM; touch up; while :; do sleep 0.1; done")
    lines = "mpiexec -n 1 ./model &\nuntil [ -e up ]; do sleep 0.1; done\nkill -ALRM $!; wait $!; echo $?\n"
    (towline.cwd / "job").write_text(BATCH + lines)
    return towline("run", "job").stdout.split()[-1] == "0"


@known_issue("template-cannot-make-the-program")
def test_a_template_may_become_a_program_that_does_not_exist_yet(towline):
    towline.script("go.in", "echo {member}")
    done = run(towline, "--array", "1", "--template", "go.in:go", "--output", "../results", "-n", 1, "./go")
    assert done.returncode == 0 or "./go was not found" in done.stderr, done.stderr
    return done.returncode == 0


@known_issue("loaders-library-path-is-not-searched")
def test_a_script_may_give_the_loader_the_folder_of_a_programs_library(towline):
    (towline.cwd / "lib").mkdir()
    sources = {"-shared -fPIC -o lib/libf.so": "int f(void) { return 0; }"}
    sources["-Llib -lf -o tool"] = "int f(void); int main(void) { return f(); }"
    for flags, source in sources.items():
        subprocess.run(["cc", "-xc", "-", *flags.split()], input=source, text=True, cwd=towline.cwd, check=True)
    towline.script("go", "/lib64/ld-linux-x86-64.so.2 --library-path lib ./tool")
    done = run(towline, "-n", 1, "./go")
    assert done.returncode == 0 or "needs libf.so" in done.stderr, done.stderr
    return done.returncode == 0


@known_issue("delivered-link-to-folder-leaves-a-copy")
def test_a_delivered_link_to_a_folder_leaves_no_copy(towline):
    script = "mkdir -p out/1; echo a >out/1/a; ln -s 1 out/latest"
    towline("run", "-n", 1, "--deliver", f"out:local:{towline.cwd}", "sh", "-c", script)
    return not (towline.cwd / "out/latest.yours").exists()


@known_issue("unused-step-asks-for-more-cores")
def test_a_step_that_never_runs_adds_no_cores_to_a_job(towline):
    lines = "#SBATCH --exclusive\nif false; then srun -c 512 true; fi\nsrun true\n"
    (towline.cwd / "job").write_text(BATCH + lines)
    return "512 cores" not in towline("submit", "--dry-run", "job").stdout


def test_a_running_program_whose_file_was_replaced_is_not_taken_for_ended(towline):
    lines = """cp /bin/sleep model; cp /bin/true new; ./model 100 &
until grep -q board /proc/$!/maps && readlink /proc/$!/exe | grep -q model; do sleep 0.1; done
mv new model; [ -e /proc/$!/exe ] || echo it has ended; kill $!
"""
    (towline.cwd / "job").write_text(BATCH + lines)
    assert (done := run(towline, "job")).returncode and "Ask with `kill -0`" in done.stderr, done
