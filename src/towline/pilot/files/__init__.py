"""One working directory for all ranks of a job, wherever they run, which rolls back with their memory."""

from towline.pilot.files.cuts.parts import merge
from towline.pilot.files.workspace import Workspace

__all__ = ["Workspace", "merge"]
