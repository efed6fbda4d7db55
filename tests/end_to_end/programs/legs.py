"""One leg of a model that no image can hold, and that no capture of its files could continue rightly.

It keeps a socket, never flushes, begins its history anew, and rounds its state in its restart file.
"""

import os
import socket
import sys
import time
from pathlib import Path

rank, steps, pause_s = int(os.environ["PMI_RANK"]), int(sys.argv[1]), float(os.environ.get("PAUSE_S", 0))
licence = socket.socket(type=socket.SOCK_DGRAM)
restart = Path(f"restart.{rank}")
done, state = map(float, restart.read_text().split()) if restart.exists() else (0, rank + 0.1)
with open(f"history.{rank}", "w") as history, open(f"log.{rank}", "a") as log:
    for step in range(int(done) + 1, int(done) + steps + 1):
        state = (state * 3.7 + 0.123456789) % 1
        for file in (history, log, sys.stdout):
            print(rank, step, state, file=file)
        restart.write_text(f"{step} {state:.3f}")
        time.sleep(pause_s)
    while not Path(os.environ.get("GATE", ".")).exists():  # so that a test's fault never races the leg's end
        time.sleep(0.05)
