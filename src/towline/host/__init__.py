"""What every daemon needs from its machine: a clock, logs, durable files and a main loop."""
