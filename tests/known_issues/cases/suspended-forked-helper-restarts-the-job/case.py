from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case(slots=2, nodes=1) as one:
        m.build(one.top / "in", HERE / "model.c")
        wanted = m.stock(one.top / "in", 2, "./model")
        [job] = one.submit("-n", 2, "--", "./model", *(["control"] if m.CONTROL else []))
        one.until(lambda: m.has_ended(one, job) or len(m.status(one, job)["incarnations"]) > 1, 140)
        state, got = m.ending(one, job, 0)
        print(f"mpiexec: {wanted}\nTowline: {got} ({state})")
        m.story(one, job, 4)
        is_refused = state == "failed" and "cannot be checkpointed" in one.tl("history", job)[1]
        return len(m.status(one, job)["incarnations"]) == 1 and (is_refused or (state, got) == ("completed", wanted))


m.run(main)
