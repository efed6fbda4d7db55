from pathlib import Path

HERE = Path(__file__).resolve().parent
import mpi_lab as m


def main():
    with m.case("tcp" if m.CONTROL else "shm") as one:
        compiler = m.shutil.which("mpif90.mpich") or "mpif90"
        m.subprocess.run([compiler, "-fopenmp", HERE / "model.f90", "-o", "model"], cwd=one.top / "in", check=True)
        [job] = one.submit("-n", 2, "--memory-per-rank", "350M", "--env", "OMP_NUM_THREADS=1", "--", "./model")
        state, got = m.ending(one, job)
        print(f"wanted: 275000000.\nTowline: {got} ({state})")
        m.story(one, job, 1)
        return (state, got) == ("completed", "275000000.")


m.run(main)
