"""Simulators and checkers."""
