"""Authentication, framing and connections between daemons."""
