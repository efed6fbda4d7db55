from operators_sites import CONTROL, run, say
from upgrade_one import release, upgrade

LEG = "#!/bin/sh\n#SBATCH -n 1\necho $1 > restart\n[ $1 = 2 ] || sbatch leg 2\n"


def main(s):
    s.command, out = ["towline" if CONTROL else release(s)], s.top / "results"
    s.submit(s.script("leg", LEG), 1)
    s.tl("wait", 1, must=True)
    s.tl("wait", 2, must=True)
    s.tl("fetch", 1, out, must=True)
    upgrade(s)
    s.tl("fetch", 2, out, must=True, show=True)
    say("set aside:", aside := [path.name for path in out.glob("*.yours*")])
    return not aside


run(main)
