"""NAME:MEMBER names a job wherever an id does."""

import json


def test_members_are_named_by_name_and_number(towline, tmp_path):
    command = "--", "sh", "-c", "echo member {member} of $0 | tee out"
    towline("submit", "-n", 1, "--name", "gyre", "--array", "136-138", *command, "the first")
    towline("submit", "-n", 1, "--name", "gyre", "--array", "137", *command, "the second")
    towline("submit", "-n", 1, "--name", "analysis", "--", "true")
    towline("wait", "gyre:136-138", "analysis", "2")
    assert towline("logs", "gyre:137").stdout == "member 137 of the second\n"
    assert json.loads(towline("status", "gyre:138", "--json").stdout)["id"] == "3"
    assert "completed" in towline("history", "gyre:136").stdout + towline("why", "analysis").stdout
    towline("fetch", "gyre:136,137", tmp_path / "out")
    assert (tmp_path / "out/136/out").read_text() == "member 136 of the first\n"
    towline("remove", "gyre:137")
    assert towline("logs", "gyre:137").stdout == "member 137 of the first\n"
    assert "no job gyre:9" in towline("cancel", "gyre:9", status=1).stderr
    assert "as in gyre:136" in towline("status", "gyre", status=1).stderr
