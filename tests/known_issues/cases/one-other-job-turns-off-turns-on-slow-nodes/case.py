import time

from planner_storm import CONTROL, Run, main, nap_often, site, story

from towline.client import Job

MEMBERS, WATCH_S = 6, 110


def case(top):
    with Run(
        top, [site("kestrel", 1), site("marlin", MEMBERS)], link=100, coordinators=1, lease_s=10, patience_s=15
    ) as run:
        nap_often(run)
        jobs = [run.submit(time="6m", state_mb=1, sites=["marlin"]) for _ in range(MEMBERS)]
        run.need(lambda: all(run.steps(job) for job in jobs), 60, "the members' start")
        if not CONTROL:
            (empty := run.top / "empty").mkdir()
            run.call(
                "submit", Job(command=["/bin/true"], ranks=1, input=str(empty), software="site", time="1m", needs=jobs)
            )
        run.fault("node_slow", node=run.steps(jobs[0])[-1][2], factor=0.5)
        time.sleep(WATCH_S)
        steps = {job: run.steps(job)[-1][3] for job in jobs}
        moves = {job: run.lives(job) - 1 for job in jobs}
        story(run, jobs[0], 8)
        print(f"steps made: {steps}\nmoves: {moves}")
        run.need(
            lambda: moves[jobs[0]] or steps[jobs[0]] < 0.9 * sorted(steps.values())[MEMBERS // 2],
            0,
            "a member that falls behind",
        )
        return moves[jobs[0]] > 0


main(case)
