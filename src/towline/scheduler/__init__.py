"""Placement, provisioning and checkpoint planning, as a pure function of events and time."""
