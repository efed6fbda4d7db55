import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from towline.client import Job, Refusal
from towline.client.members import expand, fill
from towline.client.table import read_parameters
from towline.client.units import parse_duration, parse_members, parse_size

JOB = 'ranks = 4\ncommand = "./model --viscosity {viscosity}"\ninput = "members/{member:03}"\nparameters = "p.csv"\n'
TABLE = {7: {"viscosity": "1.5", "label": "calm sea"}, 9: {"viscosity": "2e-3", "label": "storm"}}


@pytest.mark.parametrize(
    ("text", "seconds"),
    [("2s", 2), ("10m", 600), ("30h", 108000), ("1h30m", 5400), ("1-06:00:00", 108000), ("2-12", 216000),
     ("12:00:00", 43200), ("10:30", 630), ("0.5s", 0.5), ("250ms", 0.25)],
)  # fmt: skip
def test_durations(text, seconds):
    assert parse_duration(text) == seconds


@pytest.mark.parametrize("text", ["", "30", "-1s", "1,5h", "soon", "9" * 400 + "h"])
def test_what_is_no_duration_is_refused(text):
    with pytest.raises(ValueError, match="not a duration"):
        parse_duration(text)


def test_members_and_sizes():
    assert parse_members("1-3, 7,10-20:5") == [1, 2, 3, 7, 10, 15, 20]
    assert parse_size("1.5G") == parse_size("1536 MiB") == 3 << 29
    for text, cause in [("3-1", "backwards"), ("1-2,2", "twice"), ("1-999999999", "at most"), ("a", "not a list")]:
        with pytest.raises(ValueError, match=cause):
            parse_members(text)


@pytest.mark.parametrize(
    "saved",
    [
        b"member,viscosity,label\n7,1.5,calm sea\n9,2e-3,storm\n",
        b'\xef\xbb\xbfMember;Viscosity;Label;\r\n7;1.5;"calm sea";\r\n;;;\r\n9;2e-3;storm;\r\n\r\n',
        b"\nmember\tviscosity\tlabel\n007\t1.5 \tcalm sea\n9\t2e-3\tstorm",
        b"member, viscosity, label\r7, 1.5, calm sea\r9, 2e-3, storm\r",
    ],
)
def test_a_table_reads_the_same_however_it_was_saved(tmp_path, saved):
    (tmp_path / "p.csv").write_bytes(saved)
    assert read_parameters(tmp_path / "p.csv") == TABLE


@pytest.mark.parametrize(
    ("saved", "cause"),
    [
        (b"Spring runs\na,b\n1,2\n", "line 1: .* must be the header"),
        (b"a;b\n1,5;2\n", "line 2: '1,5' has a decimal comma"),
        (b'a\n"1,200.5"\n', "grouped digits"),
        (b"a\n#DIV/0!\n", "spreadsheet's error"),
        (b"a,b\n1\n", "line 2: no value for 'b'"),
        (b"member,a\n1,x\n1,y\n", "line 3: the member '1'"),
        ("a,b\n1,2\n".encode("utf-16"), "not UTF-8"),
        (b"a,b\n", "no rows"),
    ],
)
def test_a_doubtful_table_is_refused_with_its_line(tmp_path, saved, cause):
    (tmp_path / "p.csv").write_bytes(saved)
    with pytest.raises(Refusal, match=cause):
        read_parameters(tmp_path / "p.csv")


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.text(alphabet='ab1,;\t"\n\r =[]{}.-member', max_size=60))
def test_no_text_crashes_a_reader(tmp_path_factory, text):
    path = tmp_path_factory.getbasetemp() / "fuzzed"
    path.write_text(text)
    for read in (read_parameters, Job.load):
        try:
            assert read(path)
        except Refusal as refusal:
            assert str(path) in str(refusal)


def test_each_member_gets_its_directory_and_parameters(tmp_path):
    (tmp_path / "gyre.toml").write_bytes(b"\xef\xbb\xbf" + JOB.replace("\n", "\r\n").encode())
    (tmp_path / "p.csv").write_text("member,viscosity,label\n7,1.5,calm sea\n9,2e-3,storm\n")
    for name in ("007", "009"):
        (tmp_path / "members" / name).mkdir(parents=True)
        (tmp_path / "members" / name / "model").write_text("#!/bin/sh\n")
        (tmp_path / "members" / name / "model").chmod(0o755)
    first, second = expand(Job.load(tmp_path / "gyre.toml"))
    assert (first.directory.name, first.spec.member, first.spec.name) == ("007", 7, "gyre")
    assert second.spec.programs[0].argv == ["./model", "--viscosity", "2e-3"]
    assert first.spec.env["TOWLINE_PARAMETER_LABEL"] == "calm sea"


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (
            'checkpoint_evry = "5m"',
            "line 5: there is no setting `checkpoint_evry` here. Did you mean `checkpoint_every`",
        ),
        ('time = "30"', "line 5: `time`: '30' is not a duration"),
        ("time = 30h", "line 5.*Text needs quotes"),
        ("name = \u201cgyre\u201d", "line 5.*curly quotes"),
        ("priority = -99999999999999999999", "line 5: `priority` is far too large"),
        ('memory_per_rank = "99999999999T"', "line 5: `memory_per_rank` is far too large"),
        ('retries = "two"', "line 5: `retries`: Expected `int`"),
    ],
)
def test_a_mistake_in_a_job_file_is_named_with_its_line(tmp_path, line, message):
    (tmp_path / "job.toml").write_text(f"{JOB}{line}\n")
    with pytest.raises(Refusal, match=message):
        Job.load(tmp_path / "job.toml")


def test_placeholders_leave_other_braces_alone_and_never_become_shell_code():
    values = {"member": "3", "label": "a; rm -r ."}
    assert fill("awk '{{print}}' ${member} {member}", values, shell=True) == "awk '{print}' ${member} 3"
    assert fill("{label}", values) == "a; rm -r ."
    with pytest.raises(Refusal, match="TOWLINE_PARAMETER_LABEL"):
        fill("echo {label}", values, shell=True)
    with pytest.raises(Refusal, match=r"Did you mean \{member\}"):
        fill("{membr}", values)
    with pytest.raises(Refusal, match="no column 'depth'"):
        fill("{depth}", values)
    assert fill("awk '{print}'", {"member": "3"}) == "awk '{print}'"
