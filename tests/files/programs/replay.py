"""Runs the operations of steps.json, and writes down what each gave."""

import json
import os
import sys
import time
from pathlib import Path

from mpi4py import MPI

rank = MPI.COMM_WORLD.rank
helpers, steps = json.loads(Path("steps.json").read_text())
names = {"os": os, "Path": Path, "fds": {}}
exec(helpers, names)
os.umask(0o022)
top = os.getcwd()
os.makedirs("shared", exist_ok=True)
os.mkdir(f"own{rank}")
with open(f"seen{rank}", "a", buffering=1) as seen:
    for turn, shared, own in steps:
        for directory, code in [(f"own{rank}", own[rank])] + [("shared", shared)] * (turn == rank):
            os.chdir(f"{top}/{directory}")
            try:
                result = eval(code, names)
            except (OSError, KeyError) as error:
                result = type(error), getattr(error, "errno", None)
            print(code, result, file=seen)
        time.sleep(float(sys.argv[1]))
        MPI.COMM_WORLD.Barrier()
