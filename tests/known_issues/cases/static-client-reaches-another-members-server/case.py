import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, bring, build, finish, has_ended, machine, run


def main():
    with machine() as one:
        bring(one, __file__, "member.py", "ask.c")
        build(one, "gcc", *["-static"] * (not CONTROL), "ask.c", "-o", "ask")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            port = probe.getsockname()[1]
        jobs = []
        for member in ("1", "2"):
            jobs += one.submit("-n", 1, "--", "python", "member.py", member, port)
            one.until(
                lambda job=jobs[-1]: has_ended(one, job) or one.tl("cat", job, "asked")[0] == 0, 60, "the question"
            )
        (one.top / "go").touch()
        one.tl("put", jobs[0], one.top / "go")
        ends = [finish(one, job) for job in jobs]
        # Before each job had its own ports, the second server could not start. That is no wrong answer.
        return all(
            end["state"] == "failed" or lines == [f"member {n} got the answer of member {n}"]
            for n, (end, lines) in enumerate(ends, 1)
        )


run(main)
