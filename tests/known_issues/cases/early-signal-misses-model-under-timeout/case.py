import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, machine, run

MODEL = """import signal, time
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
end = time.monotonic() + 35
while not stop and time.monotonic() < end:
    time.sleep(0.1)
print("the model has written its restart" if stop else "the model was never warned")
"""
WRAPPER = f"""#!/bin/bash
trap : TERM
{"" if CONTROL else "timeout 1h"} python model.py
echo "the wrapper tidies up"
"""
SCRIPT = """#!/bin/bash
#SBATCH -n 1 --time=1:00 --signal=TERM@45
srun bash wrapper.sh
"""


def main():
    with machine() as one:
        for name, text in ("model.py", MODEL), ("wrapper.sh", WRAPPER), ("job.sh", SCRIPT):
            (one.top / "in" / name).write_text(text)
        code, out, err = one.tl("run", "job.sh")
        print(code, out, err, sep="\n")
        return "has written its restart" in out


run(main)
