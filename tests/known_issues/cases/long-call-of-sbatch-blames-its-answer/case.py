from stress_one import CONTROL, machine, run

HEAD = "#!/bin/bash\n#SBATCH -n 1\nset -e\n"


def main():
    with machine() as one:
        one.script("post.sh", HEAD + "echo $#\n")
        one.script(
            "plan.sh", HEAD + f"sbatch post.sh $(seq -f history/ocean_daily_%06g.nc {1000 if CONTROL else 5000})\n"
        )
        code, _, err = one.tl("wait", *one.submit("plan.sh"), timeout=120)
        cause = err.rpartition("`")[2]
        print(f"`wait` exits with {code}", cause[:300])
        return code == 0 or "argument" in cause


run(main)
