"""How long a submission takes to be acknowledged while one gateway hangs. Each of the six is frozen in turn.

scripts/with-namespaces .venv/bin/python -m benchmarks.frozen_gateway [ROUNDS]
"""

import itertools
import sys
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace
from towline.client import Client, Job
from towline.protocol.deployment import Timing

SITES = "east", "west", "north"
FROZEN_S, ASKED_AFTER_S = 7, 2


def main(rounds):
    with tempfile.TemporaryDirectory() as scratch:
        (inputs := Path(scratch, "in")).mkdir()
        with running_lab(Path(scratch, "lab"), trace(*map(site, SITES), rtt_ms=2), timing=Timing()) as lab:
            with Client(lab.home) as client:
                old = client.submit(Job(command=["sleep", "600"], ranks=1, input=str(inputs)))
                client.cancel(old)
            for _, name, index in itertools.product(range(rounds), SITES, range(2)):
                gateway = f"gateway-{name}-{index}"
                lab.towline("lab", "fault", "freeze", "--daemon", gateway, "--for", f"{FROZEN_S}s")
                time.sleep(ASKED_AFTER_S)
                with Client(lab.home) as client:
                    began_s = time.monotonic()
                    new = client.rerun(old)
                    print(f"{gateway}: {time.monotonic() - began_s:.1f} s", flush=True)
                    time.sleep(max(0, began_s + FROZEN_S - time.monotonic()))
                    client.cancel(new)
    print(f"{FROZEN_S - ASKED_AFTER_S} s means that it waited for the thaw")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1)
