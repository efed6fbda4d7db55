"""Only east has a dataset's file of 30 MB. Its store has a quota of 20 MB, and two other sites' stores have none."""

import os

from core_room import MB, case, say
from small_lab import CONTROL, run


def main():
    with case({"east": 20, "west": None, "north": None}, options={"coordinators": 1}) as one:
        os.environ["XDG_STATE_HOME"], os.environ["XDG_CACHE_HOME"] = str(one.top / "state"), str(one.top / "cache")
        (era := one.top / "era").mkdir()
        with open(one.home / "deployment.toml", "a") as file:
            file.write(f'\n[datasets.era]\neast = "{era}"\n')
        ((one.top / "in" if CONTROL else era) / "winds").write_bytes(os.urandom(30 * MB))
        options = [] if CONTROL else ["--dataset", "era"]
        code, _, said = one.tl("submit", "-n", 1, "--site", "east", "--software", "site", *options, "--", "true")
        say("submit:", code, said)
        return code == 0


run(main)
