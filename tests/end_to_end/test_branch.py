"""`towline branch` on real daemons and processes. Each parent waits at a gate, which only a changed file opens."""

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Refusal

GATE = "touch began; until [ -e go ]; do sleep 0.05; done"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    sites, shared = (site("east", node_limit=4), site("west", node_limit=4)), tmp_path_factory.mktemp("shared")
    with running_lab(tmp_path_factory.mktemp("branch") / "lab", trace(*sites), stores=1, shared=[str(shared)]) as lab:
        lab.shared = shared
        yield lab
        print(lab.logs())


@pytest.fixture
def client(lab, tmp_path, monkeypatch):
    (tmp_path / "in").mkdir()
    monkeypatch.chdir(tmp_path / "in")
    with Client(lab.home) as client:
        yield client
        client.cancel([job.id for job in client.jobs(unended=True)])


@pytest.fixture
def spin_up(lab, client, tmp_path):
    def spin_up(*words):
        job = lab.towline("submit", "--checkpoint-every", "1h", *words, cwd=tmp_path / "in").stdout.split()[0]
        wait_until(lambda: client.status(job).state == "running" and "began" in [each.name for each in client.ls(job)])
        (tmp_path / "in/go").touch()
        return job

    return spin_up


def printed(client, job):
    [status] = client.wait([job], 600)
    assert status.state == "completed", status.reason
    return b"".join(client.logs(job)).decode()


def test_members_go_on_with_their_own_files_beside_their_parent_and_after_it(lab, client, spin_up, tmp_path):
    (params := tmp_path / "in/params").write_text("0\n")
    script = f'read x <params; {GATE}; [ $PMI_RANK != 3 ] || echo "$x $(cat params) $(./tool)"'
    parent = spin_up("--name", "gyre", "-n", 4, "--", "bash", "-c", script)
    params.write_text("{member}\n")
    (tmp_path / "tool.in").write_text("#!/bin/sh\necho tool{member}\n"), (tmp_path / "tool.in").chmod(0o755)
    words = "branch", parent, "--array", "1-2", "--template", "params", "--template", "../tool.in:tool", "--file", "go"
    members = lab.towline(*words, "--key", "k", cwd=params.parent).stdout.split()
    assert [printed(client, job) for job in members] == ["0 1 tool1\n", "0 2 tool2\n"]
    assert client.status("gyre-branch:2").id == members[1]
    client.put(parent, "go")
    assert printed(client, parent) == "0 0 \n"
    assert lab.towline(*words, "--key", "k", cwd=params.parent).stdout.split() == members
    assert "--input-from" in lab.towline(*words, cwd=params.parent, check=False).stderr
    client.remove(parent)
    for word in (parent, "gyre", "last"):
        assert lab.towline("branch", word, *words[2:], "--key", "k", cwd=params.parent).stdout.split() == members
    assert printed(client, *client.rerun(members[1])) == "0 2 tool2\n"


def test_a_change_that_can_have_no_effect_is_refused_or_fails_the_member(client, spin_up, tmp_path):
    for name in ("params", "table"):
        (tmp_path / "in" / name).write_text("{member}\n")
    ways = "1) ;; 2) echo own >params; read own <params ;; 3) cat params; rm params ;; esac"
    rest = "touch did; until [ -e end ]; do sleep 0.05; done; [ x$own = x ] || cat params"
    script = f"cat params >/dev/null; exec 3<table; {GATE}; case $(cat way) in {ways}; {rest}"
    parent = spin_up("-n", 1, "--", "bash", "-c", script)
    for options, text in (
        ({"templates": "table"}, "has table open or mapped"),
        ({"files": "params"}, "members 1 and 2 would compute the same"),
        ({}, "members 1 and 2 would compute the same"),
        ({"templates": "params:../up"}, "not inside the job's directory"),
    ):
        with pytest.raises(Refusal, match=text):
            client.branch(parent, array="1-2", **options)
    members = client.branch(parent, array=[1, 2, 3], templates=["params", "params:way"], files="go")
    wait_until(lambda: all("did" in [each.name for each in client.ls(job)] for job in members))
    client.hold(members)
    (tmp_path / "in/end").touch()
    client.put(members, "end"), client.release(members)
    for job in client.wait(members[:2], 600):
        assert job.state == "failed" and job.reason.startswith("it never read its changed params,")
    assert printed(client, members[2]) == "3\n"


def test_members_share_no_destination_and_keep_what_their_parent_delivers_anew(lab, client, spin_up, tmp_path):
    (project := tmp_path / "project").mkdir()
    script = f"echo spin >h.nc; {GATE}; cat params >>h.nc; cat params >{project}/state"
    options = "--deliver", f"h.nc:east:{lab.shared}/parent", "--writes", project
    parent = spin_up(*options, "-n", 1, "--", "bash", "-c", script)
    client.checkpoint(parent)
    wait_until(lambda: any(line.kind == "delivered" for line in client.story(parent)))
    client.checkpoint(parent), client.checkpoint(parent)
    (tmp_path / "in/params").write_text("{member}\n")
    for directory in ("parent", "all"):
        with pytest.raises(Refusal, match="directory of its own"):
            client.branch(parent, array="1-2", templates="params", deliver=f"h.nc:east:{lab.shared}/{directory}")
    members = client.branch(parent, array="1-2", templates="params", deliver=f"h.nc:east:{lab.shared}/{{member}}")
    (tmp_path / "in/params").write_text("0\n")
    client.put(parent, ["params", "go"]), printed(client, parent), client.put(members, "go")
    for number, job in enumerate(members, 1):
        printed(client, job), client.fetch(job, tmp_path / job)
        assert (lab.shared / f"{number}/h.nc").read_text() == f"spin\n{number}\n"
        assert (tmp_path / f"{job}/written-outside{project}/state").read_text() == f"{number}\n"
    assert (lab.shared / "parent/h.nc").read_text() == "spin\n0\n" and not list(project.iterdir())


def test_each_member_carries_on_a_chain_of_its_own(client, spin_up, tmp_path):
    (tmp_path / "in/job.sh").write_text(
        "#!/bin/bash\n#SBATCH -n 1 -J chain\n"
        "next=$(sbatch --parsable -J leg -d singleton --wrap 'cp state second')\n"
        f"sbatch -J last -d afterok:$next --wrap 'cat second'\n{GATE}\nsrun cat params >state\n"
    )
    parent = spin_up("job.sh")
    (tmp_path / "in/params").write_text("{member}\n")
    client.wait(client.branch(parent, array="1-2", templates="params", files="go"), 600)
    lasts = [job.id for job in client.jobs() if job.name == "last" and job.branched_from == parent]
    assert sorted(printed(client, job) for job in lasts) == ["1\n", "2\n"]


@pytest.mark.parametrize("act", ["cat", "put"])
def test_what_the_user_does_with_a_changed_file_is_no_read_by_the_member(client, spin_up, tmp_path, act):
    (params := tmp_path / "in/params").write_text("1\n")
    parent = spin_up(
        "-n", 1, "--", "bash", "-c", f"read x <params; {GATE}; [ ! -s go ] || cat params; rm params; sleep 1"
    )
    params.write_text("2\n")
    idle, reading = members = [*client.branch(parent, files="params"), *client.branch(parent, files="params")]
    wait_until(lambda: all(client.status(job).state == "running" for job in members))
    if act == "put":
        params.write_text("3\n")
        client.put(members, "params")
    else:
        wait_until(lambda: all(b"".join(client.cat(job, "params")) == b"2\n" for job in members))
    client.put(idle, "go")
    (tmp_path / "in/go").write_text("read\n")
    client.put(reading, "go")
    assert printed(client, reading) == params.read_text()
    assert (client.wait([idle], 600)[0].reason or "").startswith("it never read its changed params,")


def test_a_checkpoint_of_the_after_step_is_refused(client, spin_up, tmp_path):
    (tmp_path / "in/params").write_text("1\n")
    parent = spin_up("-n", 1, "--after", f"{GATE}; cat params", "--", "cat", "params")
    client.checkpoint([parent])
    with pytest.raises(Refusal, match="taken in its `after` step"):
        client.branch(parent, files="params")


@pytest.mark.parametrize(
    ("script", "problem"),
    [
        ("echo FATAL >new.log", "is not in *.log"),
        ("echo FATAL >>old.log; mv old.log new.log", "is not in *.log"),
        ("cat old.log >new.log", "may be a copy: the job had read old.log"),
        ("cat old.log >new.log; rm old.log", "may be a copy: the job had read old.log"),
        ("echo NORMAL END >old.log", None),
        ("echo NORMAL END 1<>old.log", None),
    ],
)
def test_a_log_that_was_put_shows_no_success_even_after_a_restart(client, spin_up, tmp_path, script, problem):
    check = "--success-text", "NORMAL END", "--success-file", "*.log"
    job = spin_up("-n", 1, *check, "--", "bash", "-c", f"{GATE}; {script}")
    (tmp_path / "in/old.log").write_text("NORMAL END\n")
    client.put(job, "old.log")
    client.hold([job]), client.put(job, "go"), client.release([job])
    [status] = client.wait([job], 600)
    assert problem in (status.reason or "") if problem else status.state == "completed", status.reason


def test_a_copy_of_a_changed_file_counts_only_if_it_is_read(client, spin_up, tmp_path):
    unread = [
        "srun true; cp -p nml used; srun true",
        "tar cf a.tar nml",
        "tar czf a.tgz nml",
        "gzip -k nml",
        "gzip -c nml >used; cp nml b",
    ]
    read = ["cp nml used; srun cat nml", "cp nml in; srun sh -c '[ $PMI_RANK != 3 ] || cat in'", "gzip -c nml | zcat"]
    read += ["cp nml in; cat in; rm in", "tar czf a.tgz nml; tar xzOf a.tgz", "cp nml late", "cp nml a; cp a b; cat b"]
    read += ["cp nml c; cat c; cp -p job c", "cp -p nml c; cat c; cp -p nml c"]
    for number, way in enumerate(ways := unread + read):
        (tmp_path / f"in/way{number}").write_text(f"{way}\n")
    (tmp_path / "in/nml").write_text("{member}\n"), (tmp_path / "in/late").touch()
    rest = "touch did; until [ -e end ]; do sleep 0.1; done; cat late"
    (tmp_path / "in/job").write_text(f"#!/bin/sh\n#SBATCH -n 4\n{GATE}; . ./way; if [ -s late ]; then {rest}; fi\n")
    members = client.branch(spin_up("job"), array=range(len(ways)), templates="nml", files=["go", "way{member}:way"])
    late = members[ways.index("cp nml late")]
    wait_until(lambda: "did" in [each.name for each in client.ls(late)], 600)
    client.hold([late]), (tmp_path / "in/end").touch(), client.put(late, "end"), client.release([late])
    for way, job in zip(ways, client.wait(members, 600), strict=True):
        assert (job.reason or "").startswith("it never read its changed nml,") == (way in unread), way
        assert job.state == ("failed" if way in unread else "completed"), way
