from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case("tcp" if m.CONTROL else "shm", slots=2, nodes=8, nodes_per_pilot=8) as one:
        m.build(one.top / "in", HERE / "model.c")
        wanted = "the last field holds 16"
        # Rank 0 needs 262 MiB. The limit leaves it more than the 128 MB that docs/mpi.md allows for early messages.
        [job] = one.submit("-n", 16, "--memory-per-rank", "400M", "--", "./model")
        state, got = m.ending(one, job, 120)
        print(f"wanted: {wanted}\nTowline: {got} ({state})")
        m.story(one, job, 4)
        return (state, got) == ("completed", wanted) and "memory" not in one.tl("history", job)[1]


m.run(main)
