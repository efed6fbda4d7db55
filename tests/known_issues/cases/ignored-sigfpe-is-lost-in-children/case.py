from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case("tcp" if m.CONTROL else "shm") as one:
        m.build(one.top / "in", HERE / "model.c")
        wanted = m.stock(one.top / "in", 2, "./model")
        [job] = one.submit("-n", 2, "--", "./model")
        state, got = m.ending(one, job)
        print(f"mpiexec: {wanted}\nTowline: {got} ({state})")
        return (state, got) == ("completed", wanted)


m.run(main)
