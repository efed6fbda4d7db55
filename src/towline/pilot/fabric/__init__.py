"""Carries an incarnation's MPI messages."""

from towline.pilot.fabric.part import Fabric, Traffic, prepare_serial_steps

__all__ = ["Fabric", "Traffic", "prepare_serial_steps"]
