"""A job that continues another with `--input-from 'ID:*'` finds what it would after a run in the same directory."""

import pytest

from tests.cli.test_needs import output_of, submit, user  # noqa: F401
from tests.client.played import played, shell
from towline.chains.tree_join import Join, Output
from towline.protocol.base import Refusal
from towline.store.tree import Tree
from towline.store.tree_namespace import Namespace

LEG = "if [ -e {0} ]; then echo 0 > n; rm -r {0}; fi; echo $(($(cat n) + 1)) > n; cat n"


@pytest.mark.parametrize(
    ("setup", "flag"),
    [
        ("touch cold", "cold"),
        ("mkdir -p cold/deep; echo yes > cold/deep/start", "cold"),
        ("ln -s /dev/null cold", "cold"),
        ("mkdir ../scratch; ln -s ../scratch out; echo yes > out/cold", "out/cold"),
    ],
)
def test_a_flag_that_the_first_leg_removed_stays_removed(user, setup, flag):  # noqa: F811
    shell(user.cwd, setup)
    [job] = submit(user, LEG.format(flag))
    for leg in (2, 3, 4):
        shell(user.cwd, f"echo {leg} > a-neighbour-in-its-chunk; find -L . -type f -exec touch {{}} +")
        [job] = submit(user, LEG.format(flag), "--input-from", f"{job}:*")
    user("wait", job)
    assert user("logs", job).stdout == "4\n"


def test_so_does_a_template_and_one_that_is_no_longer_filled_fails_the_job(user):  # noqa: F811
    shell(user.cwd, "echo 'member {member}' > cold")
    script, filled = LEG.format("cold"), ("--array", 3, "--template", "cold")
    legs = submit(user, script, *filled)
    for _ in range(2):
        legs += submit(user, script, *filled, "--input-from", f"{legs[-1]}:*")
    user("wait", legs[-1])
    assert user("logs", legs[-1]).stdout == "3\n"
    for leg in legs[:2]:
        [unfilled] = submit(user, script, "--input-from", f"{leg}:*")
        user("wait", unfilled, status=1)
        assert "Name it with --template again" in user("history", unfilled).stdout


def test_a_template_stays_if_it_is_filled_otherwise_or_another_job_gives_its_path(user):  # noqa: F811
    shell(user.cwd, "echo 'member {member}' > nml")
    filled = "--template", "nml", "--array"
    [first], [other] = submit(user, "mv nml used", *filled, 3), submit(user, "echo theirs > nml")
    assert output_of(user, "cat nml", *filled, 4, "--input-from", f"{first}:*") == "member 4\n"
    for one, two in ((first, other), (other, first)):
        sources = "--input-from", f"{one}:*", "--input-from", f"{two}:*"
        assert output_of(user, "cat nml", *filled, 3, *sources) == "member 3\n"


def test_a_flag_that_is_put_back_after_a_leg_without_it_is_a_new_input(user):  # noqa: F811
    shell(user.cwd, "touch cold")
    [first] = submit(user, LEG.format("cold"))
    shell(user.cwd, "rm cold")
    [second] = submit(user, LEG.format("cold"), "--input-from", f"{first}:*")
    shell(user.cwd, "touch cold")
    assert output_of(user, LEG.format("cold"), "--input-from", f"{second}:*") == "1\n"


def test_a_flag_stays_removed_that_the_first_leg_changed_and_the_second_removed(user):  # noqa: F811
    shell(user.cwd, "echo 1 > flag")
    [first] = submit(user, "echo 2 > flag")
    [second] = submit(user, "mv flag used", "--input-from", f"{first}:*")
    assert output_of(user, "ls", "--input-from", f"{second}:*") == "used\n"


def test_an_input_stays_if_it_differs_or_does_not_match_or_another_job_gives_it(user):  # noqa: F811
    shell(user.cwd, "echo jan > next; echo same > forcing; mkdir d; touch d/old")
    [first], [idle] = submit(user, "mv next now; rm -r forcing d"), submit(user, "true")
    shell(user.cwd, "echo feb > next; touch d/new")
    assert output_of(user, "cat now next; ls . d", "--input-from", f"{first}:*").split() == (
        ["jan", "feb", ".:", "d", "next", "now", "d:", "new"]
    )
    assert output_of(user, "cat forcing", "--input-from", f"{first}:now") == "same\n"
    for one, other in ((f"{first}:*", f"{idle}:forcing"), (f"{idle}:forcing", f"{first}:*")):
        assert output_of(user, "cat forcing", "--input-from", one, "--input-from", other) == "same\n"


async def test_a_job_fails_if_nothing_shows_any_more_what_the_other_removed(tmp_path):
    job = await played(tmp_path / "top", "touch cold", "mv cold state")
    output = Output(Namespace(job.versions[0]), Tree([]), knows_inputs=False)
    Join(job.inputs).add("job 1", output, "state", ".")
    with pytest.raises(Refusal, match="whether it removed cold"):
        Join(job.inputs).add("job 1", output, "*", ".")
