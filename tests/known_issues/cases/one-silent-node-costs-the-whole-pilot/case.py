import signal

from wide_lab import CONTROL, give_up, hosts_of, run, running_pilots, runs, signal_node, sites, status, tell


def main():
    with sites(
        {"east": [6], "west": []}, changes={"west": {"node_limit": 3, "max_nodes_per_pilot": 3}}, patience_s=40.0
    ) as one:
        [pilot] = running_pilots(one)
        [job] = one.submit("-n", 3, "--", "sh", "-c", "hostname; exec sleep 600")
        one.until(lambda: runs(one, job), 60, "the start")
        if one.tl("checkpoint", job)[0]:
            give_up("the job could not be checkpointed")
        used = [
            at
            for at, host in enumerate(hosts_of(one, pilot))
            if host in str(status(one, job)["incarnations"][-1]["nodes"])
        ]
        signal_node(one, pilot, used[-1], signal.SIGKILL if CONTROL else signal.SIGSTOP)
        has_restarted = one.until(lambda: runs(one, job, 2), 90)
        tell(one, job)
        print("the job runs again on the pilot's five sound nodes:", has_restarted)
        return has_restarted


run(main)
