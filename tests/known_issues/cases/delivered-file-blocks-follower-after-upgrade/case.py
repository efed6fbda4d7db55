from operators_sites import CONTROL, run, say, until
from upgrade_one import release, sh, upgrade


def main(s):
    s.command = ["towline" if CONTROL else release(s)]
    s.script("leg", f"#!/bin/sh\n#SBATCH -n 1\n#TOWLINE --deliver '*.nc:local:{s.work}'\necho $1 > restart.nc\n")
    sh(s, "sbatch --wait leg 1")
    upgrade(s)
    sh(s, "sbatch -d afterok:1 leg 2")
    until(lambda: (job := s.job(2))["state"] == "completed" or "in the way" in (job["reason"] or ""), 60, "an end")
    say("the second leg is", (job := s.job(2))["state"], "-", job["reason"])
    return job["state"] == "completed"


run(main)
