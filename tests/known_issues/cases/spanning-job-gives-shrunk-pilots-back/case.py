import signal

from wide_lab import CONTROL, run, running_pilots, runs, signal_node, sites, tell


def main():
    with sites({"east": [4], "west": [4]}) as one:
        [pilot] = running_pilots(one, "east")
        if not CONTROL:
            signal_node(one, pilot, 3, signal.SIGKILL)
            one.until(lambda: "has lost 1" in one.tl("pilots")[1], 60, "the loss of the node")
        print(one.tl("pilots")[1])
        [job] = one.submit("-n", 5, "--", "sleep", 600)
        has_started = one.until(lambda: runs(one, job), 45)
        tell(one, job)
        print("the job of 5 ranks has started on the idle nodes:", has_started)
        return has_started


run(main)
