"""A job that surely starts a container is refused at submission, and one that only speaks of one is not."""

import pytest

from towline.client import Job, Refusal
from towline.client.members import expand


def submit(directory, body):
    (directory / "job").write_text(f"#!/bin/bash\n#SBATCH -n 2\n{body}\n")
    return expand(Job(command=["job"], input=str(directory)))


@pytest.mark.parametrize(
    ("body", "runtime"),
    [
        ("srun apptainer exec model.sif ./model", "apptainer"),
        ("cd run; /usr/bin/singularity -s run --bind /data model.sif", "singularity"),
        ("mpiexec -n 2 \\\n  apptainer exec model.sif ./model >log", "apptainer"),
        ('IN="apptainer exec $HOME/model.sif"\nsrun --cpu-bind=cores $IN ./model', "apptainer"),
        ("tool=podman-hpc\nfor leg in 1 2; do OMP_NUM_THREADS=1 time $tool run --mpi model; done", "podman-hpc"),
        ("cd run || exit 1\nsource $HOME/env\nexec apptainer exec model.sif ./model", "apptainer"),
        ("srun -n 2 shifter ./model", "shifter"),
        ("steps=$(docker run model count)", "docker"),
    ],
)
def test_a_script_that_starts_a_container_is_refused_with_the_remedy(tmp_path, body, runtime):
    with pytest.raises(Refusal, match=f"job starts a container with `{runtime}`.*run it directly"):
        submit(tmp_path, body)


@pytest.mark.parametrize(
    "body",
    [
        "# srun apptainer exec model.sif ./model\nsrun true",
        "echo use apptainer exec instead; echo 'a; docker run b'",
        'if [ -n "$IMAGE" ]; then\n  srun apptainer exec "$IMAGE" ./model\nelse\n  srun true\nfi',
        'if [ -z "$IMAGE" ]; then\n  srun true\n  exit\nfi\nsrun apptainer exec "$IMAGE" ./model',
        '[ -n "$IMAGE" ] || exec srun true; apptainer exec "$IMAGE" ./model',
        "in_image() {\n  apptainer exec model.sif true\n}\nsrun true",
        "command -v shifter && shifter true; apptainer --version; srun ./shifter_test",
        'IN="apptainer exec model.sif"\ncat >notes <<END\napptainer exec model.sif\nEND',
    ],
)
def test_a_script_that_may_start_none_is_taken(tmp_path, body):
    assert len(submit(tmp_path, body)) == 1


def test_a_container_as_the_command_is_refused(tmp_path):
    with pytest.raises(Refusal, match="the job starts a container with `apptainer`"):
        expand(Job(command=["apptainer", "exec", "model.sif", "./model"], ranks=2, input=str(tmp_path)))
