from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case(slots=2, nodes=1) as one:
        m.build(one.top / "in", HERE / "model.c")
        [job] = one.submit("-n", 2, "--fail-if-stuck", "5s", "--", "./model", *(["control"] if m.CONTROL else []))
        one.until(lambda: "all ranks run" in one.tl("history", job)[1], 60, "the job's start")
        state, _ = m.ending(one, job, 40)
        print("the job is", state)
        m.story(one, job, 1)
        return state == "failed" and "--fail-if-stuck" in one.tl("history", job)[1]


m.run(main)
