"""What an incarnation's first node does for all its nodes."""
