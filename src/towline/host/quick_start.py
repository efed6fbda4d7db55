"""Shortens the start of the daemons that a job waits for."""

import contextlib
import gc
import os
from collections.abc import Iterator


@contextlib.contextmanager
def quick_imports() -> Iterator[None]:
    """Imports create many objects and no garbage, so no collection looks at those, now or later."""
    # NumPy would start a thread for each core when imported, and they spin at first, on the ranks' cores.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    gc.disable()
    yield
    gc.freeze()
    gc.enable()
