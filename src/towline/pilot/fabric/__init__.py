"""Carries an incarnation's MPI messages."""

from towline.pilot.fabric.part import Fabric, Traffic

__all__ = ["Fabric", "Traffic"]
