"""The planner that owns every store and uplink: whom each serves, when, and how urgently."""

from towline.scheduler.transfers.planner import Transfers

__all__ = ["Transfers"]
