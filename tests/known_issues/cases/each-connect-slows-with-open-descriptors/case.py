"""A process connects to its own server 200 times, and then 2,000 times. CONTROL=1: the kernel carries the connections."""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, finish, give_up, machine, run

# It takes the processor's time, on which a busy machine has little effect.
PROGRAM = """
import socket, time
listener = socket.create_server(("127.0.0.1", 0))
for count in (200, 2000):
    began, held = time.process_time(), []
    for _ in range(count):
        held += [socket.create_connection(listener.getsockname()), listener.accept()[0]]
    print(time.process_time() - began)
    for each in held:
        each.close()
"""


def main():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if 0 <= most < 8192:
        give_up("the hard limit on open files is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, most))
    with machine() as one:
        (one.top / "in/many.py").write_text(PROGRAM)
        [job] = one.submit("-n", 1, *(["--env", "TOWLINE_REAL_TCP=1"] * CONTROL), "--", "python3", "many.py")
        end, lines = finish(one, job, 200)
        if end["state"] != "completed":
            return False
        few_s, many_s = map(float, lines)
        print(f"ten times the connections took {many_s / few_s:.0f} times as long: {many_s:.1f} s")
        return many_s < 2 or many_s < 30 * few_s


run(main)
