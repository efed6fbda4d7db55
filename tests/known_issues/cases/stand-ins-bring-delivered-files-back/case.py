from backups_sites import stand_in
from operators_sites import CONTROL, NotSetUp, run, say
from tools_users import folder


def main(s):
    s.describe("a")
    destination = folder(s, "destination")
    with s.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(destination)]
        settings["sites"]["a"]["stores"][0]["quota_bytes"] = 250_000_000
    s.by_hand()
    s.tl("stand-ins", s.top / "stand-ins", "--", "--deliver", f"*.nc:a:{destination}", must=True)
    for year in range(9):
        done = stand_in(s, "sbatch", "--wait", "--wrap", f"head -c 30000000 /dev/urandom > year{year}.nc")
        for file in s.work.glob("*.nc") if CONTROL else ():
            file.unlink()
        say(
            f"year {year}: status {done.returncode}. The directory holds",
            *sorted(each.name for each in s.work.glob("*.nc")),
            done.stderr.strip(),
        )
        if "quota" in done.stderr and done.returncode:
            return False
        if done.returncode:
            raise NotSetUp(done.stderr)
    return True


run(main)
