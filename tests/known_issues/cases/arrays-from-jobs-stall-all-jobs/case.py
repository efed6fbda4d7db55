import time

from stress_one import CONTROL, machine, run

HEAD = "#!/bin/bash\n#SBATCH -n 1\nset -e\n"


def main():
    with machine(cores=8) as one:
        one.script("month.sh", HEAD + "sleep 1000\n")
        end = int(time.time()) + 12
        one.script(
            "model.sh",
            HEAD + f"for field in t s u; do sbatch --array=1-{40 if CONTROL else 4000} month.sh $field; done\n"
            f"while [ $(date +%s) -lt {end} ]; do sleep 0.1; done\n",
        )
        models = one.submit("--array", "1-7", "model.sh")
        silence = one.longest_silence(
            lambda: one.tl("wait", *models, "--timeout", "0.1s", timeout=5)[0] == 0, 130, give_up_after_s=40
        )
        print(f"`towline status` of another job had no answer for {silence:.0f} s")
        return silence < 15


run(main)
