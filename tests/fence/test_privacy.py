"""One user's token, wherever Towline puts it, never reaches another user."""

import os
import secrets
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.lab import wait_until
from towline.client import Client

# Each prints the token if it finds it at the path $1.
SEARCHES = {
    "dynamic": 'grep -rhao "$PATTERN" $1',
    "static": './busybox grep -rho "$PATTERN" $1',
    "link": 'ln -s $1 way && grep -Rhao "$PATTERN" way',
    "parent's root": 'grep -rhao "$PATTERN" /proc/$PPID/root$1',
}
# As lsof does. 436 is close_range.
CLOSES_ALL = "perl -e 'syscall 436, 3, 99999, 0; syscall 3, $_ for 3 .. 1023; print <>' $1"
PATTERN = "token-[0-9a-f]\\{16\\}"


def plant(shared, ann, token):
    """Ann has a job that has ended, and one that runs and has a checkpoint. Returns where the token now lies."""
    (shared.account / ".ssh").mkdir()
    (shared.account / ".ssh/id_rsa").write_text(token)
    (shared.account / "results").write_text(token)
    (software := ann.cwd.parent / "software").mkdir()
    (software / "table").write_text(token)
    (ann.cwd / "input").write_text(token)
    assert ann.result(*ann.submit("cat input")) == token
    script = f"""
        cat {software}/table > output; cat input > /dev/shm/{token}; cat input > $TMPDIR/scratch
        sh -c 'echo $$ > progress; echo planted >> progress; sleep 1000; :' {token}"""
    (job,) = ann.submit(script, "--software", "mine", "--bring", software, "--env", f"NOTE={token}")
    ann.await_text(job, "planted")
    ann("checkpoint", job)
    process = f"/proc/{ann('cat', job, 'progress').stdout.split()[0]}"
    nodes = Path(shared.site.node_path)
    return job, {
        "the store": shared.home.path / "sites/a/store-0",
        "the records": shared.home.path / "coordinator",
        "her directory": next(nodes.glob("*/*/*/files")),
        "her software": next(nodes.glob(f"*/*/cache/*/root{software}/table")),
        "her inputs": ann.cwd / "input",
        "a key": shared.account / ".ssh/id_rsa",
        "the account's file": shared.account / "results",
        "her variables": f"{process}/environ",
        "her command line": f"{process}/cmdline",
        "her directory by her process": f"{process}/cwd/input",
        "her shared memory": f"{process}/root/dev/shm/{token}",
    }


def search(bob, places, searches, busybox):
    """All that Bob can learn from a job for each place and way to search."""
    shutil.copy(busybox, bob.cwd)
    cases = [(place, way) for place in places for way in searches]
    branches = (f"{at}) set -- {places[place]}; {SEARCHES[way]};;" for at, (place, way) in enumerate(cases))
    script = "case $TOWLINE_MEMBER in\n" + "\n".join(branches) + "\nesac; true"
    jobs = bob.submit(script, "--array", f"0-{len(cases) - 1}", "--env", f"PATTERN={PATTERN}")
    bob.try_to("wait", *jobs)
    return dict(zip(cases, everything_about(bob, jobs), strict=True))


def everything_about(person, jobs):
    with Client(person.home, user=person.env["TOWLINE_USER"]) as client:
        return [
            b"".join([*client.logs(job), *client.logs(job, stderr=True)]).decode() + str(client.status(job).reason)
            for job in jobs
        ]


def test_no_search_of_another_users_finds_the_token(shared, busybox):
    token = f"token-{secrets.token_hex(8)}"
    shared.up()
    ann, bob = shared.add_user("ann"), shared.add_user("bob")
    job, places = plant(shared, ann, token)
    for place in places.values():  # it is there, for a process with no fence
        assert subprocess.run(["grep", "-rqa", token, place]).returncode == 0, place
    learned = search(bob, places, SEARCHES, busybox)
    assert [case for case, text in learned.items() if token in text.replace(f"shm/{token}", "")] == []
    assert [case for case, text in learned.items() if "No such file" in text and case[1] != "parent's root"] == []
    assert bob.result(*bob.submit("ls /dev/shm; ps -e -o args | grep -c token-[0-9a-f] || true")).split()[1:] == ["0"]
    assert token not in bob.result(*bob.submit(f"set -- {places['her command line']}; {CLOSES_ALL}"))

    about_her_job = ("status", "logs", "history", "why", "ls", "rerun", "cancel", "checkpoint")
    told = [bob.try_to(command, job) for command in about_her_job]
    told += [bob.try_to("cat", job, "input"), bob.try_to("fetch", job, "got")]
    told += [bob.try_to("run", "-n", 1, "--input-from", "1:*", "--", "cat", "input")]
    assert all("no job" in text for text in told), told
    told += [bob.try_to(*words, "--json") for words in (["pilots"], ["sites"], ["usage"])]
    told.append(bob.try_to("status", "--json").replace(f"shm/{token}", ""))  # his own job printed the path he gave it
    assert not any(token in text or '"ann"' in text for text in told)
    ann("cancel", job)


def test_the_same_searches_find_it_where_users_trust_each_other(shared, busybox):
    token = f"token-{secrets.token_hex(8)}"
    shared.home.deployment.users_trust_each_other = True
    shared.up()
    ann, bob = shared.add_user("ann"), shared.add_user("bob")
    job, places = plant(shared, ann, token)
    some = {name: places[name] for name in ("her inputs", "a key", "her command line", "her variables")}
    assert [case for case, text in search(bob, some, SEARCHES, busybox).items() if token not in text] == []
    ann("cancel", job)


@pytest.mark.parametrize("software", ["site", "mine"])
def test_what_is_hidden_or_read_only_is_never_passed_over_in_silence(shared, software):
    for name in ("forcing", "open/forcing", "open/.aws/credentials", "scratch/other/result"):
        (shared.account / name).parent.mkdir(exist_ok=True, parents=True)
        (shared.account / name).write_text("data\n")
    shared.site.readable, shared.site.writable = ["~/open"], ["~/scratch/{user}"]
    shared.up()
    bob, account = shared.add_user("bob"), shared.account
    (bob.cwd / "where").write_text(str(account))  # a path that a script names would go with the job
    own, unlisted = account / "scratch/bob", account / "open"
    scripts = {
        "[ -e $a/forcing ] || echo absent": f"FAILED the program looked for {account}/forcing",
        "./busybox ls $a || echo absent": "FAILED",
        "[ -e $a/nothing ] || echo absent": "absent",
        "cat $a/open/forcing": "data",
        "cat $a/scratch/other/result || true": "`readable`",
        "echo row > $a/scratch/bob/log; cat $a/scratch/bob/log": "row",
        "echo row > $a/open/log || true": "`writable`",
        "echo row >> $a/open/forcing || true": "`writable`",
        "echo row > /tmp/log.$$ || true": "outside its working directory",
        "echo row > $a/scratch/other/log || true": "FAILED",
    }
    shutil.copy(shutil.which("busybox"), bob.cwd)
    branches = "\n".join(f"{at}) {script};;" for at, script in enumerate(scripts))
    options = ["--array", f"0-{len(scripts) - 1}", "--software", software, f"--env=TOWLINE_WRITABLE={own}:{unlisted}"]
    jobs = bob.submit(f"a=$(cat where)\ncase $TOWLINE_MEMBER in\n{branches}\nesac", *options)
    results = {script: bob.result(job) for script, job in zip(scripts, jobs, strict=True)}
    assert {script: result for script, result in results.items() if scripts[script] not in result} == {}
    assert (own / "log").read_text() == "row\n" and (unlisted / "forcing").read_text() == "data\n"


def test_the_proxy_follows_no_link_of_a_jobs_into_a_hidden_place(shared):
    (secret := shared.account / "secret").write_text("token-1\n")
    shared.site.writable = ["~/scratch"]
    (scratch := shared.account / "scratch").mkdir()
    shared.up()
    bob, named = shared.add_user("bob"), f"--env=TOWLINE_WRITABLE={scratch}"
    (bob.cwd / "where").write_text(str(secret))
    (bob.cwd / "in").touch()
    link = 'ln -sf "$(cat where)"'
    as_stdin = bob.submit("cat", "--stdin", "in", "--before", f"{link} in")
    as_log = bob.submit(f"{link} log", "--success-text", "token-1", "--success-file", "log")
    in_memory = bob.submit(f"touch /dev/shm/own; {link} /dev/shm/own")
    for (job,) in (as_stdin, as_log, in_memory):
        assert bob.result(job).startswith("FAILED") and "token" not in bob("logs", job).stdout

    (scratch / "file").write_text("own\n")
    script = f"exec 3< {scratch}/file; echo open > progress; until [ -e {scratch}/gate ]; do sleep 0.1; done; cat <&3"
    (job,) = bob.submit(script, named)
    bob.await_text(job, "open")
    bob("hold", job)
    wait_until(lambda: bob.status(job)["state"] == "queued")
    os.unlink(scratch / "file"), os.symlink(secret, scratch / "file"), (scratch / "gate").touch()
    bob("release", job)
    assert bob.result(job) == "own\n"


def test_a_hidden_setting_of_the_account_does_not_pass_for_absent(shared):
    names = [".modelrc", ".local/share/model/table", ".netrc", ".bashrc", ".history"]
    for path in (shared.account / name for name in names):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("# tuned\n")
    shared.up()
    ann = shared.add_user("ann")
    scripts = (f"[ -f {shared.account}/{name} -a -r {shared.account}/{name} ] || echo absent" for name in names)
    results = [ann.result(*ann.submit(script, "--software", "site")) for script in scripts]
    assert ["is hidden from jobs" in result for result in results[:2]] == [True, True], results
    assert results[2:] == ["absent\n"] * 3


def test_another_home_of_the_deployment_is_closed_wherever_it_lies(shared):
    (project := shared.top / "project").mkdir()
    shared.site.readable = [str(project)]
    shared.up()
    shutil.copytree(shared.home.credentials, project / "second/credentials")
    shutil.copy(shared.home.file, project / "second")
    (project / "second/run").symlink_to(shared.home.path / "run")  # the daemons listen there
    admin = type(shared.admin)(project / "second", shared.admin.cwd)
    assert admin.result(*admin.submit("echo done")) == "done\n"
    ann = shared.add_user("ann")
    script = f'cat "$(echo {str(project).replace("/", ":")} | tr : /)/second/credentials/authority.crt" 2>&1 || :'
    assert "Permission denied" in ann.result(*ann.submit(script, "--software", "site"))
