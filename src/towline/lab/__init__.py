"""Emulated sites on one machine."""
