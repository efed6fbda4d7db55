"""One of west's two servers gets EIO for each read of its chunks' files. Its writes and its index still work."""

import os
import subprocess

from core_room import MB, case, model, say
from small_lab import CONTROL, run, status

from towline.lab.disk_faults import DiskSwitch

LIMIT_S = 20  # twice the time after which a submission is to be refused


def main():
    # The quota only bounds what the case writes.
    with case({"east": None, "west": 4000}, options={"stores": 2}, patience_s=10.0) as one:

        def works(*words):
            try:
                code, _, said = one.tl(*words, timeout=LIMIT_S)
            except subprocess.TimeoutExpired:
                code, said = None, f"no answer in {LIMIT_S} s"
            say(words[0], code, said)
            return code == 0

        [job] = model(one, "--site", "east", "--checkpoint-every", "1h", memory_mb=40, seconds=900)
        one.until(lambda: status(one, job)["state"] == "running", 60, "the job's start")
        switch = DiskSwitch(one.top / "unused")
        switch.switch = one.home / "lab/disk-faults/store-west-1"
        switch.fail_reads(None if CONTROL else one.home / "sites/west/store-west-1/chunks")
        (one.top / "in/forcing").write_bytes(os.urandom(40 * MB))
        answers = [works("submit", "-n", 1, "--software", "site", "--", "true"), works("checkpoint", job)]
        say(one.tl("sites")[1])
        say("the job's reason:", status(one, job)["reason"])
        return all(answers)


run(main)
