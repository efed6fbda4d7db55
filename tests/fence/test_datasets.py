"""Datasets on one machine, whose nodes could see the very files."""

import hashlib
import random
import subprocess

READS_ALL_TWICE = """
import hashlib, mmap, sys
with open(f"{sys.argv[1]}/0", "rb") as file:
    mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
for number in [*range(1, 20)] * 2:
    with open(f"{sys.argv[1]}/{number}", "rb") as file:
        print(hashlib.md5(file.read()).hexdigest())
print(hashlib.md5(mapped).hexdigest())
"""


def test_a_fenced_job_reads_a_dataset_in_a_hidden_place_and_nothing_beside_it(shared, busybox, tmp_path_factory):
    (data := shared.account / "era").mkdir()
    (data / "winds").write_text("westerly\n"), (shared.account / "notes").write_text("secret\n")
    shared.home.deployment.datasets = {"era": {"a": str(data)}, "all": {"a": str(shared.top)}}
    shared.up()
    bob = shared.add_user("bob")
    (job,) = bob.submit(f"cat {data}/winds; {busybox} cat {data}/winds", "--dataset", "era")
    assert bob.result(job) == "westerly\n" * 2
    (job,) = bob.submit(f"cd {data}; cat ../no''tes", "--dataset", "era")
    assert (result := bob.result(job)).startswith("FAILED") and "secret" not in result
    refusal = bob.try_to("submit", "-n", 1, "--input", tmp_path_factory.mktemp("in"), "--dataset", "all", "true")
    assert "since all users could then read" in refusal


def test_a_job_reads_more_than_its_nodes_disk_holds(shared):
    (data := shared.top / "era").mkdir(), (disk := shared.top / "disk").mkdir()
    sums = []
    for number in range(20):
        (data / str(number)).write_bytes(content := random.randbytes(5_000_000))
        sums.append(hashlib.md5(content).hexdigest())
    shared.home.deployment.datasets, shared.site.node_path = {"era": {"a": str(data)}}, str(disk)
    shared.home.save(shared.home.deployment)
    admin, script = shared.admin, 'mount -t tmpfs -o size=64m none "$1" && exec "$0" up'
    subprocess.run(["unshare", "-rm", "sh", "-c", script, admin.program, disk], env=admin.env, check=True)
    (admin.cwd / "model.py").write_text(READS_ALL_TWICE)
    (job,) = admin.submit(f"exec /usr/bin/python3 model.py {data}", "--dataset", "era")
    assert admin.result(job).split() == [*sums[1:], *sums[1:], sums[0]]
