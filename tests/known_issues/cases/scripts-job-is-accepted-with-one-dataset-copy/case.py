"""West loses a dataset's file, a script submits a job, and east loses the file too. CONTROL=1: the user submits it."""

import os

from small_lab import CONTROL, case, give_up, has_ended, run, story

WAITING = "#!/bin/bash\n#SBATCH -n 1\nuntil [ -e {} ]; do sleep 0.2; done\n{}\n"


def let_end(one, job, gate):
    (one.top / gate).touch()
    if one.tl("put", job, one.top / gate)[0]:
        give_up("the put failed")
    one.until(lambda: has_ended(one, job), 90, f"the end of job {job}")


def main():
    with case(nodes=1) as one:
        os.environ["XDG_STATE_HOME"], os.environ["XDG_CACHE_HOME"] = str(one.top / "state"), str(one.top / "cache")
        east, west = one.top / "era-east", one.top / "era-west"
        for copy in east, west:
            copy.mkdir()
            (copy / "winds").write_text("westerly\n")
            (copy / "README").write_text("winds\n")
        with open(one.home / "deployment.toml", "a") as file:
            file.write(f'\n[datasets.era]\neast = "{east}"\nwest = "{west}"\n')
        (one.top / "in/one.sh").write_text(WAITING.format("go1", "" if CONTROL else "sbatch two.sh"))
        (one.top / "in/two.sh").write_text(WAITING.format("go2", f"cat {east}/winds"))
        one.submit("--dataset", "era", "one.sh")
        (west / "winds").unlink()
        let_end(one, 1, "go1")
        if CONTROL:
            one.submit("--dataset", "era", "two.sh")
        one.until(lambda: one.tl("status", 2)[0] == 0, 30, "the second job")
        (east / "winds").unlink()
        let_end(one, 2, "go2")
        story(one, 2, 12)
        return one.tl("logs", 2)[1] == "westerly"


run(main)
