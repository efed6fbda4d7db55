"""One wide ocean member on a real deployment: once undisturbed, and once while you kill its nodes.

It prints `kill` when the second run has a checkpoint. Both results must be equal, and stdout that of stock `mpiexec`.
"""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

from tests.support.scenario import files_of, stock_run
from towline.client import Client, Job, Line

REPORT_EVERY = 50


def run(client, job, directory, disturbed):
    [id], began_s = client.submit(job), time.monotonic()
    told = not disturbed
    for piece in client.follow([id]):
        if isinstance(piece, Line):
            print(f"{time.monotonic() - began_s:7.2f} s  {piece.data.decode().strip()}", flush=True)
        if not told and (told := bool(client.status(id).checkpoints)):
            print("kill", flush=True)
    status, story = client.fetch(id, directory), client.story(id)
    for line in story:
        print(f"{line.at - story[0].at:7.2f} s  {line.kind}: {line.text}")
    assert status.state == "completed" and any(each.resumed_from for each in status.incarnations) == disturbed
    return b"".join(client.logs(id)).decode(), files_of(directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("home", type=Path)
    parser.add_argument("ocean", type=Path, help="examples/ocean/ocean.f90, compiled")
    parser.add_argument("--ranks", type=int, default=512)
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--ny", type=int, default=2048, help="rows of 16,384 cells, shared among the ranks")
    parser.add_argument("--checkpoint-every", default="20s")
    options = parser.parse_args()
    command = ["./ocean", "nx=16384", f"ny={options.ny}", f"steps={options.steps}", f"report_every={REPORT_EVERY}"]
    with tempfile.TemporaryDirectory() as scratch, Client(options.home) as client:
        (inputs := Path(scratch, "inputs")).mkdir()
        shutil.copy(options.ocean, inputs / "ocean")
        job = Job(
            command=[*command, "pace_ms=40"],
            ranks=options.ranks,
            input=str(inputs),
            checkpoint_every=options.checkpoint_every,
        )
        calm, killed = (run(client, job, Path(scratch, str(disturbed)), disturbed) for disturbed in (False, True))
        assert calm == killed, "the killed run's result differs"
        print(f"stdout and {len(calm[1])} files are equal", flush=True)
        assert stock_run(inputs, 4, command)[0] == killed[0], "stdout differs from stock mpiexec's"
        print("stdout is that of stock mpiexec on 4 ranks")


if __name__ == "__main__":
    main()
