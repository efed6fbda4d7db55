"""In the simulation: a branch gets its files, and its status says that they were not placed."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))

from tests.simulation.breach import Breach
from tests.simulation.world import World

world = World(20153)  # any change of the code may move this seed off the bug
if os.environ.get("CONTROL"):
    world.faults.kinds["coordinator_disk_lost"] = lambda site, for_s: None
try:
    world.run(events=2, ensembles=True)
except Breach as breach:
    sys.exit(str(breach))
