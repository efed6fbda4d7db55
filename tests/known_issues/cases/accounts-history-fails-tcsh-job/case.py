import shutil

from operators_sites import CONTROL, NotSetUp, run
from tools_users import ended, folder, user


def main(s):
    if not (shell := shutil.which("tcsh")):
        raise NotSetUp("there is no tcsh")
    s.describe("a")
    if not CONTROL:  # tcsh writes it when the operator logs out
        (s.account / ".history").write_text("#+1700000000\nls\n")
    s.by_hand()
    ann = user(s, "ann")
    s.account = folder(s, "laptop")  # the home of whoever submits, from here on
    s.submit("-n", "1", "--", "true", **ann)
    job = s.submit("-n", "1", "--software", "site", "--", s.script("model", f"#!{shell}\necho done\n"))
    return ended(s, job)["state"] == "completed" and s.lines(job) == ["done"]


run(main)
