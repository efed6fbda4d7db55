"""Relays connections between sites. A gateway holds nothing that matters, so any may die."""
