"""A site whose nodes cannot make a fence."""

import subprocess

from tests.support.lab import wait_until

REMEDY = "users_trust_each_other = true"


def up_without_namespaces(shared):
    """The daemons run in a user namespace of their own, in which no further one may be made."""
    shared.home.save(shared.home.deployment)
    script = 'echo 0 > /proc/sys/user/max_user_namespaces && exec "$0" up'
    subprocess.run(
        ["unshare", "-Uc", "--keep-caps", "sh", "-c", script, shared.admin.program], env=shared.admin.env, check=True
    )


def test_it_serves_one_person_and_then_takes_no_job_until_users_trust_each_other(shared):
    up_without_namespaces(shared)
    assert shared.admin.result(*shared.admin.submit("echo alone")) == "alone\n"
    bob = shared.add_user("bob")
    (job,) = bob.submit("echo ran")
    wait_until(lambda: REMEDY in bob("why", job).stdout)
    assert REMEDY in bob("sites").stdout
    assert REMEDY in shared.admin("doctor", status=1).stdout
    assert not bob.status(job)["incarnations"]
    shared.admin("down")
    shared.home.deployment.users_trust_each_other = True
    up_without_namespaces(shared)
    assert bob.result(job) == "ran\n"
