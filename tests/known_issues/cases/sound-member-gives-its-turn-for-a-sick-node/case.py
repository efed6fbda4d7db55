from planner_storm import CONTROL, Run, give_pilots, losses, main, nap_often, site, story

MEMBERS, WATCH_S, LONGEST_S = 6, 125, 20


def case(top):
    give_pilots(*[{"site": "marlin", "nodes": 1, "start_s": 9, "end_s": 40000}] * MEMBERS)
    with Run(
        top,
        [site("kestrel", 1), site("marlin", 2 * MEMBERS, wait_s=3600)],
        link=100,
        coordinators=1,
        lease_s=10,
        patience_s=15,
    ) as run:
        nap_often(run)
        jobs = [run.submit(time="10m", state_mb=1, sites=["marlin"]) for _ in range(MEMBERS)]
        run.need(lambda: all(run.steps(job) for job in jobs), 60, "the members' start")
        began = run.now()
        if not CONTROL:
            run.fault("node_slow", node=run.steps(jobs[0])[-1][2], factor=0.4)
        run.until(
            lambda: any(losses(run, [job], began)[job][0] > LONGEST_S for job in jobs), 30 if CONTROL else WATCH_S
        )
        still_s = {job: still for job, (still, _) in losses(run, jobs, began).items()}
        worst = max(still_s, key=still_s.get)
        run.show("status", "pilots", f"why {worst}")
        story(run, jobs[0], 5), story(run, worst, 3)
        print(f"seconds stood still, by member: {still_s}")
        return still_s[worst] <= LONGEST_S


main(case)
