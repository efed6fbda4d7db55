"""In the simulation: a repair meets a store whose reads fail, and a job's older checkpoint is deleted to make room."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))

from tests.simulation.breach import Breach
from tests.simulation.world import World

world = World(10263)  # any change of the code may move this seed off the bug
if os.environ.get("CONTROL"):
    world.faults.kinds["storage_unreadable"] = lambda site, for_s: None
try:
    world.run(events=4)
except Breach as breach:
    sys.exit(str(breach))
