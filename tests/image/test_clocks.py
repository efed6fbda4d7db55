"""A rank's clocks and timers are one over a move, however they are asked for."""

import re

from tests.image.node import build


async def test_every_clock_goes_on_and_all_agree(job):
    await job.start(build("clocks.c", job.inputs).name)
    await job.until_printed("ready")
    await job.move(run_on_s=0.5)  # by which the rank's clocks fall behind the host's
    await job.move(run_on_s=0.5)
    job.go_on()
    assert re.fullmatch(r"ready\n[0-9.]+\n", await job.output())


LATE_CHILD = """
import os, time
last = time.monotonic(); print('ready', flush=True)
while not os.path.exists('go'): time.sleep(0.005)
print(time.monotonic() >= last)
"""


async def test_a_program_that_started_after_a_move_moves_again(job):
    await job.start("sh", "-c", 'until [ -e first ]; do sleep 0.01; done; python3 -c "$0"', LATE_CHILD)
    await job.move(run_on_s=0.2)
    job.go_on("first")
    await job.until_printed("ready")
    await job.move(run_on_s=0.2)
    job.go_on()
    assert await job.output() == "ready\nTrue\n"
