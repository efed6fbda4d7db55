"""The lab: emulated sites on one machine, running the product's real daemons. See docs/lab.md."""

from pathlib import Path

from towline.lab.control import STRIKE_KINDS
from towline.lab.handle import Lab
from towline.lab.layout import Options
from towline.lab.lifecycle import down, up

__all__ = ["STRIKE_KINDS", "Lab", "Options", "down", "fault", "up"]


def fault(home: Path, kind: str, **fields: object) -> str:
    """Strikes the lab that runs in `home`, and returns what was hit. `fields` are those of `control.Strike`."""
    return Lab(home).fault(kind, **fields)
