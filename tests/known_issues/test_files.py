"""Uses of the working directory that end otherwise than on a plain disk."""

import subprocess

from tests.known_issues.runner import known_issue


@known_issue("static-tool-cannot-print-to-a-batch-log")
def test_a_static_tool_prints_to_the_log_of_a_batch_script(towline):
    source = b'int puts(); int main() { puts("hello"); }'
    subprocess.run(["cc", "-w", "-static", "-xc", "-", "-o", towline.cwd / "tool"], input=source, check=True)
    towline.script("job.sh", "#SBATCH -n 1\n./tool")
    command = [towline.program, "run", "job.sh"]
    done = subprocess.run(command, cwd=towline.cwd, env=towline.env, input="", capture_output=True, text=True)
    assert done.returncode == 0 or ".out was changed without going through the C library" in done.stderr
    return done.returncode == 0
