"""Programs that a job starts through the dynamic loader."""

from tests.known_issues.runner import known_issue


@known_issue("loaders-own-library-path-fails")
def test_the_loader_takes_a_library_path_of_the_jobs(towline):
    script = "/lib64/ld-linux-x86-64.so.2 --library-path /usr/lib /bin/true; echo $?"
    return towline("run", "-n", 1, "--", "sh", "-c", script).stdout == "0\n"
