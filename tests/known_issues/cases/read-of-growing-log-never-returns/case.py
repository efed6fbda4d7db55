"""Rank 0 appends 200 lines a second to a log, and a rank at the other site reads it once. CONTROL=1: the log stands still."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
import files_far_reader

files_far_reader.mpi_lab.run(lambda: files_far_reader.main("append"))
