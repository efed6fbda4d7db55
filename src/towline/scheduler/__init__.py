"""Placement, provisioning and checkpoint planning, as a pure function of events and time."""

from towline.scheduler.core import Scheduler

__all__ = ["Scheduler"]
