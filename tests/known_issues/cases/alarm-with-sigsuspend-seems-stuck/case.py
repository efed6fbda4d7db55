from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case(slots=2, nodes=1) as one:
        m.build(one.top / "in", HERE / "model.c")
        wanted = m.stock(one.top / "in", 2, "./model")
        [job] = one.submit("-n", 2, "--fail-if-stuck", "6s", "--", "./model", *(["control"] if m.CONTROL else []))
        state, got = m.ending(one, job)
        print(f"mpiexec: {wanted}\nTowline: {got} ({state})")
        m.story(one, job, 2)
        return (state, got) == ("completed", wanted)


m.run(main)
