from wide_lab import (
    CONTROL,
    RING,
    address_of,
    build,
    has_ended,
    hosts_of,
    on_host,
    run,
    running_pilots,
    runs,
    sites,
    status,
    tell,
)


def main():
    with sites({"east": [6], "west": []}, patience_s=10.0) as one:
        build(one, RING)
        hosts = hosts_of(one, running_pilots(one)[0])
        [job] = one.submit("-n", 4, "--", "./model", 100, 1)
        one.until(lambda: runs(one, job), 60, "the start")
        used = status(one, job)["incarnations"][-1]["nodes"]
        bad = next(host for host in hosts if host not in used) if CONTROL else used[2]
        for host in set(hosts) - {bad}:  # it still reaches its agent, its stores and its gateway
            on_host(one, "east", bad, "ip", "route", "add", "blackhole", address_of(one, host))
        one.until(lambda: has_ended(one, job) or len(status(one, job)["incarnations"]) > 6, 190)
        tell(one, job)
        print(one.tl("sites")[1])
        print(
            f"{bad} is cut off. The job's nodes:",
            *(each["nodes"] for each in status(one, job)["incarnations"]),
            sep="\n",
        )
        return status(one, job)["state"] == "completed"


run(main)
