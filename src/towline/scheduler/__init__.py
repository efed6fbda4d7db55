"""Placement, provisioning and checkpoint planning, as a pure function of events and time."""

from towline.scheduler.core import Scheduler
from towline.scheduler.experience import ExperienceError

__all__ = ["ExperienceError", "Scheduler"]
