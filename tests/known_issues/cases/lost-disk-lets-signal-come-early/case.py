"""In the simulation: a lone coordinator forgets that a job has run, so a signal meets its restart before the handler."""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))

from tests.simulation.events import HANDLER_STEP
from tests.simulation.replicas import ControlStore
from tests.support.scene import Scene
from towline.protocol import api

scene = Scene("ab", compute="a", mirrored=True)
job = scene.submit(steps=500, checkpoint_every_s=1000)
scene.wait(0.5)
disk = ControlStore(scene.control.term, scene.control.records)
scene.faults.strike("storage_down", "b", 20)
scene.until(lambda: scene.gangs and scene.gangs[0].steps > 5)
scene.faults.strike("coordinator_crash", "a", 20)
if not os.environ.get("CONTROL"):
    scene.control, scene.lost_a_disk = disk, True
    scene.stores.damage("a", 1.0)
scene.kill_pilots()
scene.until(lambda: len(scene.gangs) > 1 and scene.record(job).ranks == "running")
scene.ask(api.SendSignal(key="k", ids=[job], number=signal.SIGUSR1))
scene.wait(100)
[(_, step)] = scene.gangs[-1].hosted_launches[0].events[0]
print(f"the signal came at step {step}")
scene.kernel.close()
sys.exit(step < HANDLER_STEP)
