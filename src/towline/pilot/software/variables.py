"""The variables about which a process asks its proxy before `getenv` returns. native/image/account.c is the other end.

One that stayed behind fails the job, since the program would take it for unset. And an MPI library is shown no sign of
a queue, or it would look for that queue's launcher.
"""

import os
import re
from collections.abc import Collection

from towline.pilot.run_directory import RunPath
from towline.pilot.software.in_python import WITHHELD
from towline.pilot.software.left_behind import CannotShow
from towline.protocol.cells import cells_of
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_nodes import nodes_of
from towline.protocol.queue_variables import HIDDEN_FROM_MPI, NODE_FILE, QUEUE_VARIABLE
from towline.protocol.settings import Submitter, withheld_remedy

_LINK_BYTES = 4000
_PROBED_BY_LIBRARIES = "AWS_"  # NetCDF and HDF5 ask for these as they start, whatever the job does
# The MPIs, their run-time systems and plug-ins, and the network libraries below them.
_PART_OF_AN_MPI = re.compile(
    r"(lib(mpi(ch)?|open-(pal|rte)|pmi[2x]?|prrte|hwloc|fabric|uc[cmpst](_\w+)?|psm(2|_infinipath)|infinipath|hcoll"
    r"|\w+-fi)|(lib|pmix_|prte_)?mca_\w+)(-[0-9a-f]+)?\.so[.\d]*"
)


class WatchedVariables:
    def __init__(self, spec: JobSpec, submitter: Submitter, run_dir: RunPath) -> None:
        names = (name for name in map(os.fsdecode, submitter.withheld) if name not in spec.env)
        self._withheld: Collection[str] = [name for name in names if not name.startswith(_PROBED_BY_LIBRARIES)]
        has_queue = spec.batch or submitter.queue_signs or submitter.node_variables
        if has_queue:
            lines = (f"{node.name}\n" * len(node.slots) for node in (nodes_of(spec) if spec.batch else cells_of(spec)))
            (run_dir / NODE_FILE).write_bytes("".join(lines).encode())
        if watched := [*(HIDDEN_FROM_MPI if has_queue else ()), *self._withheld]:
            (run_dir / WITHHELD).symlink_to(os.fsencode("=".join(["", *watched, ""]))[:_LINK_BYTES])

    def is_hidden(self, name: str, library: str = "", is_set: str = "") -> bool:
        """Raises CannotShow. An earlier release's process gives only the name, of a variable that is unset."""
        if QUEUE_VARIABLE.fullmatch(name) and _PART_OF_AN_MPI.fullmatch(os.path.basename(library)):
            return name in HIDDEN_FROM_MPI
        if name in self._withheld and not is_set:
            raise CannotShow(f"the program asked for the variable {name}, {withheld_remedy(name)}.")
        return False
