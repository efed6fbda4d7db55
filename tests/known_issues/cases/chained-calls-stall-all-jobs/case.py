from stress_one import CONTROL, give_up, machine, run

HEAD = "#!/bin/bash\n#SBATCH -n 1\nset -e\n"


def main():
    with machine() as one:
        for _ in range(7):
            one.submit("-n", 1, "--array", "1-5000", "--needs", one.bystander, "--", "true")
        one.script("leg.sh", HEAD + "sleep 1000\n")
        option = "" if CONTROL else "--dependency=afterok:$job"
        one.script(
            "plan.sh",
            HEAD + f"job=$SLURM_JOB_ID\nfor i in $(seq 900); do job=$(sbatch --parsable {option} leg.sh $i); done\n",
        )
        (plan,) = one.submit("--checkpoint-every", "1h", "plan.sh")
        silence = one.longest_silence(lambda: one.state(plan, 5) == "completed", 130, give_up_after_s=20)
        print(f"`towline status` of another job had no answer for {silence:.0f} s")
        if silence < 15 and one.state(plan) != "completed":
            give_up("the planning job did not complete")
        return silence < 15


run(main)
