import os
import time

from core_disks import disk, fill, free_mb, model, set_stores
from core_room import MB
from operators_sites import CONTROL, run, say, until


def main(s):
    s.describe("a", "b", patience_s=10)
    set_stores(s, "b", [(small := disk(s, "disk", 400)) / "store"])
    s.by_hand()
    s.await_state(large := model(s, output_mb=80), "completed")
    s.tl("hold", first := model(s, seconds=3000), must=True)
    for _ in range(2):
        model(s, "--array", "1-5000", "--needs", first)
    time.sleep(float(os.environ.get("WAIT_S", 3)))
    if not CONTROL:
        fill(small)
        until(lambda: "its disk is full" in s.tl("sites").stdout, 20, "the notice of a full disk")

    def sizes():
        return {file.name: file.stat().st_size // MB for file in sorted(small.glob("*/mirror.*"))}

    say("MB:", sizes())
    s.tl("down", home=s.home("b"), must=True)
    s.tl("drain", "b", show=True), s.tl("drain", "b", "--undo", show=True)  # any two commits that b's mirror misses
    s.tl("down", home=s.home("a"), must=True)
    s.tl("up", home=s.home("a"), must=True), s.tl("up", home=s.home("b"), must=True)
    time.sleep(5)
    is_removed = not s.tl("remove", large, show=True, timeout=20).returncode
    is_freed = until(lambda: free_mb(small) > 60, 10)
    (
        say("MB:", sizes(), "free:", free_mb(small)),
        s.tl("sites", show=True, timeout=10),
        s.tl("status", first, show=True, timeout=20),
    )
    return is_removed and is_freed


run(main)
