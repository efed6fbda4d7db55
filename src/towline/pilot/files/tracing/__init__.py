"""System calls that bypass the C library: stopping them, judging them, and giving them the job's paths and ids."""
