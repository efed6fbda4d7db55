import os
import subprocess
import time
from pathlib import Path

from operators_sites import CONTROL, run, say, until


def main(s):
    job, line = s.counter()
    env, log = dict(os.environ, TOWLINE_HOME=str(s.admin), HOME=str(s.account)), s.top / "said"
    with log.open("w") as file:
        waiting = subprocess.Popen(["towline", "wait", job], env=env, stdout=file, stderr=file)
    s.endings.append(waiting.kill)
    time.sleep(3)
    s.tl("hold", job, must=True)
    s.tl("down", must=True)
    if not CONTROL:
        s.install_next_release()
        handshake = Path(s.env["PYTHONPATH"], "towline/net/handshake.py")
        handshake.write_text(handshake.read_text().replace("\nWIRE_VERSION = ", "\nWIRE_VERSION = 1 + "))
    s.tl("up", must=True)
    s.tl("release", job, must=True)
    s.ends_with_line(job, line)
    until(lambda: waiting.poll() is not None, 40)
    say("the job has completed. `wait` has the status", waiting.poll(), "and has said:", said := log.read_text())
    return waiting.poll() is not None or "earlier release" in said


run(main)
