"""Sites' agents, pilots and sick nodes."""
