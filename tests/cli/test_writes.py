"""`--writes DIR`."""

import asyncio

import pytest

from tests.client.played import files_in, shell
from tests.support.command import Command
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job, download


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with running_lab(tmp_path_factory.mktemp("writes") / "lab", trace(site("east"), site("west")), stores=1) as lab:
        yield lab


@pytest.fixture
def towline(lab, tmp_path):
    (tmp_path / "work").mkdir()
    shell(tmp_path, "mkdir -p project/{1,2}; ln -s project link; cd project; echo head | tee table 1/old 2/old kept")
    return Command(lab.home, tmp_path / "work")


def test_members_changes_come_back_file_by_file(towline, tmp_path):
    script = f"cd {tmp_path}/link; mv {{member}}/old {{member}}/new; cat kept >> {{member}}/new; echo row >> table"
    towline("run", "-n", 1, "--array", "1-2", "--output", "out", "--writes", "../link", "--", "sh", "-c", script)
    expected = {"1/new": "head head", "2/new": "head head", "kept": "head", "table": "head row row"}
    assert files_in(tmp_path / "project") == expected
    assert files_in(towline.cwd) == {}


def test_fetch_brings_them_back_once_and_keeps_the_users_edits(towline, tmp_path):
    (towline.cwd / "archive").symlink_to("../project")
    (towline.cwd / "job.toml").write_text(
        'ranks = 1\nwrites = ["../project"]\n'
        'command = ["sh", "-c", "cd archive; echo row >> table; echo new > 1/old; rm 2/old"]'
    )
    towline("wait", job := towline("submit", "job.toml").stdout.strip())
    shell(tmp_path / "project", "echo mine | tee 1/old kept; echo other >> table")
    for _ in range(2):
        towline("fetch", job, tmp_path / "far/out")
        expected = {"1/old": "new", "1/old.yours": "mine", "2/old": "head", "kept": "mine", "table": "head other row"}
        assert files_in(tmp_path / "project") == expected
    assert (tmp_path / "far/out/archive").readlink() == tmp_path / "project"


def test_the_directory_may_hold_the_input_directory(towline, tmp_path):
    towline.cwd = tmp_path / "project/1"
    script = "ls ..; mv old ../2/moved; echo here > here; mkdir ../3; cp ../kept ../3"
    done = towline("run", "-n", 1, "--writes", "..", "--", "sh", "-c", script)
    assert done.stdout.split() == ["1", "2", "kept", "table"]
    expected = dict.fromkeys(["2/moved", "2/old", "3/kept", "kept", "table"], "head") | {"1/here": "here"}
    assert files_in(tmp_path / "project") == expected


def test_changes_roll_back_with_the_job(lab, towline, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    script = f"echo row >> {tmp_path}/project/table; touch began; until [ -e go ]; do sleep 0.05; done"
    with Client(lab.home) as client:
        writes = tmp_path / "project"
        [job] = client.submit(Job(ranks=1, command=["sh", "-c", script], input=towline.cwd, writes=writes))
        wait_until(lambda: client.status(job).state == "running" and client.ls(job))
        lab.kill(lab.wait_for_pilot().id)
        wait_until(lambda: len(client.status(job).incarnations) > 1)
        (tmp_path / "go").touch()
        client.put(job, tmp_path / "go")
        assert [fetched.jobs[0].state for fetched in client.follow_files({job: tmp_path / "out"})][-1] == "completed"
    assert files_in(writes)["table"] == "head row"


def test_a_directory_that_is_missing_or_not_named_is_refused(towline, tmp_path):
    assert "nowhere is none" in towline("submit", "-n", 1, "--writes", "nowhere", "true", status=1).stderr
    assert "--writes" in towline("run", "-n", 1, "--", "touch", "/tmp/unnamed", status=1).stderr


def test_fetching_again_restores_a_result_that_is_missing(towline, tmp_path):
    words = "submit", "-n", 1, "--writes", "../project", "--", "sh", "-c", "cd ../project; mkdir 3; echo new > 3/new"
    towline("wait", job := towline(*words).stdout.strip())
    towline("fetch", job, tmp_path / "out")
    shell(tmp_path / "project", "rm -r 1 2 3 kept")
    towline("fetch", job, tmp_path / "out")
    assert files_in(tmp_path / "project") == {"3/new": "new", "table": "head"}


def test_one_fetch_of_a_chain_leaves_the_last_legs_file_though_the_first_is_slow(towline, tmp_path, monkeypatch):
    script = f"#!/bin/sh\n#SBATCH -n 1\necho leg $1 >{tmp_path}/project/kept; [ $1 = 2 ] || sbatch --parsable $0 2 >id"
    (towline.cwd / "job.sh").write_text(script)
    towline("wait", "--no-chain", first := towline("submit", "--writes", "../project", "job.sh", 1).stdout.strip())
    towline("wait", last := towline("cat", first, "id").stdout.strip())
    write_job = download.write_job

    async def slowed(*args, **options):
        await asyncio.sleep(args[5].name == first)
        return await write_job(*args, **options)

    monkeypatch.setattr(download, "write_job", slowed)
    with Client(towline.home) as client:
        client.fetch_all({job: tmp_path / "results" / job for job in (last, first)})
    assert files_in(tmp_path / "project")["kept"] == "leg 2"


LEG = """#!/bin/sh
#SBATCH -n 1
PROJECT=$(dirname $SLURM_SUBMIT_DIR)/project
[ -d $PROJECT/run ] || echo cold
mkdir -p $PROJECT/run
cat $PROJECT/1/o* >>$PROJECT/run/sums
echo leg $1 >>$PROJECT/table
[ $1 = 2 ] || sbatch $0 2
"""


@pytest.mark.parametrize("how", ["run", "fetch"])
def test_the_advice_of_one_refusal_gets_a_chain_through_and_sends_no_old_output(towline, tmp_path, how):
    project = tmp_path / "project"
    (towline.cwd / "leg").write_text(LEG)
    shell(project, "mkfifo 2/unsendable; truncate -s 1G 2/large")
    options = towline("submit", "--dry-run", "leg", 1, status=1).stderr.partition("#TOWLINE:")[2].split()
    assert options == ["--writes", f"{project}/run", "--writes", f"{project}/table", "--bring", f"{project}/1"]
    if how == "run":
        towline("run", *options, "leg", 1)
    else:
        towline("wait", job := towline("submit", *options, "leg", 1).stdout.strip())
        assert not (project / "run").exists()
        towline("fetch", job, ".")
    shell(project, "rm -r 2")
    assert files_in(project) == {"1/old": "head", "kept": "head", "run/sums": "head head", "table": "head leg 1 leg 2"}
    assert " ".join(files_in(towline.cwd)[name] for name in files_in(towline.cwd) if "slurm" in name).count("cold") == 1
    assert not (towline.cwd / "outside").exists()


def test_members_share_a_new_folder_and_a_follower_gets_its_files_once(towline, tmp_path):
    new, head = tmp_path / "project/new", "#!/bin/sh\n#SBATCH -n 1\n"
    (towline.cwd / "member").write_text(f"{head}mkdir -p {new}; echo row >>{new}/$SLURM_ARRAY_TASK_ID")
    (towline.cwd / "gather").write_text(f"{head}#SBATCH -d afterok:$MEMBERS\ncat {new}/[12] >>{new}/all")
    members = towline("submit", "--writes", new, "--array", "1-2", "member").stdout.split()
    gather = (towline.cwd / "gather").read_text().replace("$MEMBERS", ":".join(members))
    (towline.cwd / "gather").write_text(gather)
    early = towline("submit", "--writes", new, "gather").stdout.strip()
    towline("wait", early)
    towline("fetch", *members, tmp_path / "out")
    assert files_in(new) == {"1": "row", "2": "row"}
    towline("wait", late := towline("submit", "--writes", new, "gather").stdout.strip())
    towline("fetch", late, tmp_path / "last")
    assert files_in(new) == {"1": "row", "2": "row", "all": "row row"}
    assert not list(tmp_path.glob("[ol]*/**/outside"))
