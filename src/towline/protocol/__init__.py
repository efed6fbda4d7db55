"""Typed records and messages. Imports nothing else of Towline's."""
