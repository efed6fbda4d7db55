import datetime
import subprocess
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
import numpy
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from towline.batch.arrays import parse_members
from towline.batch.units import parse_duration, parse_size
from towline.cli.job_options import build_job
from towline.client import Command, Job, Refusal
from towline.client.members import expand
from towline.client.names import listed
from towline.client.needs import Needs
from towline.client.placeholders import fill, fill_command
from towline.client.table import read_parameters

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
        b",member,viscosity,label\n0,7,1.5,calm sea\n1,9,2e-3,storm\n",
        b"Unnamed: 0,member,viscosity,label\n0,7,1.5,calm sea\n1,9,2e-3,storm\n",
        b'"","member","viscosity","label"\n"1",7,1.5,"calm sea"\n"2",9,2e-3,"storm"\n',
        b"sep=;\r\nmember;viscosity;label\r\n7;1.5;calm sea\r\n9;2e-3;storm\r\n",
        b"Spring runs, 2026\n\nmember;viscosity;label\n7;1.5;calm sea\n9;2e-3;storm\n",
        b"Sweep,,\nSecond try,,\nmember,viscosity,label\n7,1.5,calm sea\n9,2e-3,storm\n",
        b"# made by sweep.py\nmember,viscosity,label\n7,1.5,calm sea\n#8,1,old\n9,2e-3,storm\n",
    ],
)
def test_a_table_reads_the_same_however_it_was_saved(tmp_path, saved):
    (tmp_path / "p.csv").write_bytes(saved)
    assert read_parameters(tmp_path / "p.csv") == TABLE


@pytest.mark.parametrize(
    ("saved", "cause"),
    [
        (b"1,2\n3,4\n", "line 1: .* must be the header"),
        (b"a,b\n1,2\n#3,4\n", "line 3: this looks like a comment"),
        (b"steps,dt\n200000,2\n#100000,4\n", "line 3: this looks like a comment"),
        (b"run,dt\nabc124,2\n#abc123,4\n", "line 3: this looks like a comment"),
        (b"a,b\nm2/s,1\n1500,0.5\n2000,0.6\n", "line 2: 'm2/s' stands in a column of numbers"),
        (b"a,b\nm/s,kg\n1,2\n", "line 2: 'm/s' stands in a column of numbers"),
        (b"a,b\n1,40\n2,50\nmean,45\n", "line 4: 'mean' stands in a column of numbers"),
        (b'a\n1\n""\n3\n', "line 3: this row is one empty cell"),
        (b"a,b\n1\n", "line 2: 1 values, but the header names 2"),
        (b"a\n1 000\n", "grouped digits"),
        (b"a;b\n1,5d0;2\n", "decimal comma"),
        (b"a\n1,5\n2,5\n", "line 2: 2 values"),
        (b"a;b\n1;#WERT!\n", "spreadsheet's error"),
        (b"a,b\nm/s,kg\n1,2\n3,4\n", "line 2: this row alone has no number"),
        (b"a,b\n1,2\n3,4\nSource: survey,\n", "line 4: this row alone has no number"),
        (b"a;b\n1,5;2\n", "line 2: '1,5' has a decimal comma"),
        (b'a\n"1,200.5"\n', "grouped digits"),
        (b"a\n#DIV/0!\n", "spreadsheet's error"),
        (b"member,a\n1,x\n1,y\n", "line 3: the member '1'"),
        ("a,b\n1,2\n".encode("utf-16"), "not UTF-8"),
        (b"a,b\n", "no rows"),
    ],
)
def test_a_doubtful_table_is_refused_with_its_line(tmp_path, saved, cause):
    (tmp_path / "p.csv").write_bytes(saved)
    with pytest.raises(Refusal, match=cause):
        read_parameters(tmp_path / "p.csv")


@pytest.mark.parametrize("values", [["auto", "1", "2"], ["1", "2", "None"], ["5", "10", "2^4"], ["1", "off", "2"]])
def test_a_setting_among_numbers_is_a_member(tmp_path, values):
    (tmp_path / "p.csv").write_text("a,b\n" + "".join(f"{value},7\n" for value in values))
    assert [row["a"] for row in read_parameters(tmp_path / "p.csv").values()] == values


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
        ('retries = "two"', "line 5: `retries`: it must be a whole number, not text in quotes"),
        ("time = 90", 'line 5: `time`: it must be text in quotes, such as "90m"'),
        ('success_text = " "', "line 5: `success_text` is empty"),
        ("retries = " + "9" * 5000, "far too long"),
        ('[env]\nsuccess_text = "END"', "`success_text` stands below"),
        ("[env]\nA = 1\nretries = 2", "`retries` stands below"),
    ],
)
def test_a_mistake_in_a_job_file_is_named_with_its_line(tmp_path, line, message):
    (tmp_path / "job.toml").write_text(f"{JOB}{line}\n")
    with pytest.raises(Refusal, match=message):
        Job.load(tmp_path / "job.toml")


def test_placeholders_leave_other_braces_alone_and_never_become_shell_code():
    values = {"member": "3", "label": "a; rm -r ."}
    assert fill("awk '{{print}}' ${member} {member}", values, may_be_code=True) == "awk '{print}' ${member} 3"
    assert fill("{label}", values) == "a; rm -r ."
    with pytest.raises(Refusal, match=r"\{label:quoted\}.*\{label:text\}"):
        fill("echo {label}", values, may_be_code=True)
    with pytest.raises(Refusal, match=r"Did you mean \{member\}"):
        fill("{membr}", values)
    with pytest.raises(Refusal, match="no column 'depth'"):
        fill("{depth}", values)
    assert fill("awk '{print}'", {"member": "3"}) == "awk '{print}'"


def job_in(directory, table="a,time step,note\n1.256,600,\n", **fields):
    (directory / "p.csv").write_text(table)
    return Job(ranks=1, input=str(directory), parameters=str(directory / "p.csv"), **fields)


def test_an_empty_cell_is_refused_only_where_it_is_used(tmp_path):
    (member,) = expand(job_in(tmp_path, command="echo {a} '{time step}' {time_step}"))
    assert member.spec.programs[0].argv == ["echo", "1.256", "600", "600"]
    assert "TOWLINE_PARAMETER_NOTE" not in member.spec.env
    with pytest.raises(Refusal, match="write _ in place of the space"):
        expand(job_in(tmp_path, command="echo {time step}"))
    (tmp_path / "run").write_text("#!/bin/sh\necho $TOWLINE_PARAMETER_NOTE\n")
    (tmp_path / "run").chmod(0o755)
    for command in ("echo {note}", "./run", "sh -c 'echo $TOWLINE_PARAMETER_NOTE'"):
        with pytest.raises(Refusal, match="no value for"):
            expand(job_in(tmp_path, command=command))


def test_placeholders_are_formatted_or_refused():
    values = {"member": "7", "a": "1.256", "b": "2d3", "label": "calm"}
    assert fill("{member:3d}|{member:03}|{a:.2f}|{a:.1e}|{b:d}", values) == "  7|007|1.26|1.3e+00|2000"
    assert fill("{{a:.2f}} {x: 1} ${a:-3}", values) == "{a:.2f} {x: 1} ${a:-3}"
    for text, cause in [
        ("{a:d}", "whole"),
        ("{label:.2f}", "needs a number"),
        ("{a:>9}", "format"),
        ("{a!r}", "format"),
    ]:
        with pytest.raises(Refusal, match=cause):
            fill(text, values)


@pytest.mark.parametrize(
    "argv",
    [
        ["env", "bash", "-c", "echo {a}"],
        ["timeout", "5", "sh", "-ec", "{a}"],
        ["bash", "-c", "--", "echo {a}"],
        ["bash", "-cx", "echo {a}"],
        ["bash", "-c", "-o", "pipefail", "echo {a}"],
        ["bash", "-ceo", "pipefail", "+O", "extglob", "{a}"],
        ["sed", "s/x/{a}/"],
        ["octave", "--eval", "{a}"],
        ["octave", "--eval={a}"],
        ["matlab", "-batch", "f({a})"],
        ["matlab", "-nodisplay", "-r", "f({a})"],
        ["flock", "lock", "-c", "echo {a}"],
        ["env", "-Secho {a}"],
        ["python3", "-c", "print('{a}')"],
        ["awk", "BEGIN {{print}} {a}"],
        ["sh", "evaluates-its-argument", "{a}"],
        ["./model", "{a:03}"],
    ],
)
def test_a_cell_never_becomes_code(argv):
    with pytest.raises(Refusal, match="taken for code"):
        fill_command(argv, {"a": "x; touch bad"})
    assert "1.5" in fill_command(argv, {"a": "1.5"})[-1]


@pytest.mark.parametrize("argv", [["./model", "-c", "{a:text}"], ["sh", "-c", 'echo "$1"', "sh", "{a:text}"]])
def test_a_cell_may_be_any_text_as_an_argument(argv):
    assert fill_command(argv, {"a": "x; touch bad"})[-1] == "x; touch bad"


@pytest.mark.parametrize(
    "value",
    ["-1.5e+03", "2d3", ".true.", "1,2,3", "50%", "../in/run_7.nc", "/a~1/b", "2024-01-31T06:00:00Z", "31/01/2024",
     "Køge", "東京", "15°C", "me@site", "k=v"],
)  # fmt: skip
def test_numbers_paths_dates_and_names_are_plain(value):
    assert fill_command(["sh", "-c", "x={a}"], {"a": value})[-1] == f"x={value}"


@given(st.text(st.sampled_from(list("ab1~:=/é °\u00a0\n'\"\\$`*?[{}#!^;&|<>()")), min_size=1, max_size=4))
@settings(deadline=None, max_examples=60)
def test_a_shell_gets_a_plain_or_quoted_value_as_it_stands(value):
    for placeholder in ("{a}", "{a:quoted}"):
        try:
            code = fill(f'x={placeholder}; printf "%s|" "$x" {placeholder}', {"a": value}, may_be_code=True)
        except Refusal:
            assert placeholder == "{a}"
        else:
            assert subprocess.check_output(["bash", "-c", code]) == f"{value}|{value}|".encode()


@pytest.mark.parametrize("code", ['echo "{a:quoted}"', "x='{a:quoted}'"])
def test_quotes_around_a_quoted_value_would_undo_its_own(code):
    with pytest.raises(Refusal, match="remove those around it"):
        fill(code, {"a": "$(touch bad)"}, may_be_code=True)


def test_a_date_with_its_time_is_taken_where_no_shell_would_split_it():
    values = {"t": "2024-01-31 06:00:00"}
    for text in ("{t}", "--start={t}", "start='{t}',", './model "{t}"'):
        assert fill(text, values, may_be_code=True) == text.format(**values)
    for text in ("./model {t}", "start={t}", "start={t}\n"):
        with pytest.raises(Refusal, match="could be split"):
            fill(text, values, may_be_code=True)


def test_paths_names_and_variables_take_any_value(tmp_path):
    (member,) = expand(job_in(tmp_path, "a\nNorth Sea (old)\n", command="true", name="{a}", env={"SEA": "{a}"}))
    assert member.spec.name == member.spec.env["SEA"] == "North Sea (old)"


def test_a_table_of_one_column_keeps_its_punctuation(tmp_path):
    (tmp_path / "p.csv").write_text("a\nx; y\nz; w\n")
    assert read_parameters(tmp_path / "p.csv") == {1: {"a": "x; y"}, 2: {"a": "z; w"}}


def test_shell_syntax_in_a_command_is_refused_unless_it_is_quoted():
    for command in ("./model > out.log", "./model 2>&1", "./a && ./b", "./model $CASE", "./model | tee log"):
        with pytest.raises(ValueError, match="no shell runs it"):
            Job(ranks=1, command=command)
    assert Job(ranks=1, command="""sh -c './model > log' "a|b" \\>""").commands[0].argv[2:] == [
        "./model > log",
        "a|b",
        ">",
    ]


def test_a_number_in_a_variable_stays_as_written(tmp_path):
    (tmp_path / "job.toml").write_text('ranks = 1\ncommand = "true"\n[env]\nX = 1.10\nY = 1e3\nZ = 4\n')
    (member,) = expand(Job.load(tmp_path / "job.toml"))
    assert [member.spec.env[name] for name in "XYZ"] == ["1.10", "1e3", "4"]


def test_what_cannot_work_is_refused_before_anything_is_sent(tmp_path):
    for fields, cause in [
        ({"after": "3"}, "is a number"),
        ({"after": "no_such_command -v"}, "not on PATH"),
        ({"parameters": "/dev/zero"}, "larger than 16 MiB"),
        ({"array": "1-5000", "env": {"X": "x" * 200_000}}, "member 126: .* exceed 24 MiB"),
    ]:
        with pytest.raises(Refusal, match=cause):
            expand(Job(ranks=1, command="true", input=str(tmp_path), **fields))
    assert expand(Job(ranks=1, command="true", input=str(tmp_path), before="cd . && ls", after="A=1 ./made-later"))


@pytest.mark.parametrize(
    ("template", "start", "command"),
    [
        ("go", "#!/bin/sh\n", "./go"),
        ("go", "", "sh go"),
        ("set.py.in:set.py", "", "true"),
        ("go", "", "sh -c '. ./go && true'"),
        ("go", "", "./driver"),
        ("p.env", "", """sh -c '. "./$0.env"' p"""),
        ("data", "", "cat data"),
    ],
)
def test_a_cell_never_becomes_code_in_a_template(tmp_path, template, start, command):
    for name, text in {template.partition(":")[0]: start + "x={a}\n", "driver": "#!/bin/sh\n. ./go\n"}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    with pytest.raises(Refusal, match=r"in the template .* could be split or taken for code"):
        expand(job_in(tmp_path, "a\nx & touch bad\n", command=command, templates=[template]))
    assert expand(job_in(tmp_path, "a\n1.5e3\n", command=command, templates=[template]))[0].filled


def test_a_template_takes_any_text_where_it_says_so(tmp_path):
    (tmp_path / "data").write_text("levels = {a:text}\n")
    (tmp_path / "driver").write_text("#!/bin/sh\ncat ./data\npython3 model.py data\n")
    for name in ("data", "driver"):
        (tmp_path / name).chmod(0o755)
    (member,) = expand(job_in(tmp_path, 'a,b\n"1, 2",3\n', command="./driver data", templates=["data"]))
    assert member.filled[b"data"][1] == b"levels = 1, 2\n"


@pytest.mark.parametrize("form", [":8", ":>8", ":8.3", ":s", "!r", ":text"])
def test_a_misspelt_column_is_refused_whatever_its_format(form):
    with pytest.raises(Refusal, match=r"Did you mean \{visc\}"):
        fill(f"{{visk{form}}}", {"member": "1", "visc": "5"})


def test_double_braces_are_an_escape_only_where_single_ones_would_be_taken():
    assert fill("out_{{date}}.nc", {}) == fill("out_{{date}}.nc", {"member": "1"}) == "out_{{date}}.nc"
    assert fill("{{date}} {{member}}", {"member": "1", "a": "2"}) == "{date} {member}"


@pytest.mark.parametrize(
    "word", ["*.nc", "run_?", "[ab].nc", "~/data", '"$INPUT"', '"a `date`"', "# a note", "f.{a,b}", "{1..3}"]
)
def test_a_word_that_a_shell_would_change_is_refused(word):
    with pytest.raises(ValueError, match="no shell runs it"):
        Job(ranks=1, command=f"./model {word}")
    assert Job(ranks=1, command=f"./model '{word}' a~#b").commands[0].argv == ["./model", word, "a~#b"]
    assert Job(ranks=1, command='sh -c "echo $INPUT *"').commands[0].argv[2] == "echo $INPUT *"


def test_a_second_program_is_never_taken_for_arguments():
    def programs(line):
        return [each.argv for each in build_job(line.split(), 1, []).programs]

    for line in ("a : -env K 1 -n 1 b", "a : -x K=1 -np 2 b", "a : -wdir run b"):
        with pytest.raises(click.UsageError, match="must begin with -n N"):
            programs(line)
    assert programs("a : -n2 b") == [["a"], ["b"]]
    assert programs("sort -t : -k 2 -n") == [["sort", "-t", ":", "-k", "2", "-n"]]


def test_the_name_of_standard_input_may_mean_only_one_file(tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "job.toml").write_text('command = "cat"\nranks = 1\ninput = "run"\nstdin = "case.in"\n')
    (tmp_path / "case.in").write_text("wanted")
    assert expand(Job.load(tmp_path / "job.toml"))[0].bundle["stdin"] == tmp_path / "case.in"
    (tmp_path / "run/case.in").write_text("stale")
    with pytest.raises(Refusal, match=r"case\.in may mean .*/run/case\.in or .*/case\.in"):
        expand(Job.load(tmp_path / "job.toml"))
    (tmp_path / "case.in").unlink()
    assert expand(Job.load(tmp_path / "job.toml"))[0].spec.stdin == "case.in"


@pytest.mark.parametrize("table", ["dt visc\n1 2\n3 4\n", "member  dt (s)\n1   10\n", "scheme grid\nupwind fine\n"])
def test_a_table_that_spaces_separate_is_not_taken_for_one_column(tmp_path, table):
    with pytest.raises(Refusal, match="line 1: spaces seem to separate the columns"):
        expand(job_in(tmp_path, table, command="true"))


def test_one_column_may_have_spaces_if_the_job_names_it(tmp_path):
    [member] = expand(job_in(tmp_path, "Start date\n2020-01-01 06:00\n", command=["echo", "{Start date}"]))
    assert member.spec.programs[0].argv[1] == "2020-01-01 06:00"


def test_a_placeholder_may_be_a_heading_with_its_unit(tmp_path):
    (tmp_path / "p.csv").write_text("dt (s),visc [m^2/s],t.end,depth (%),x_0,max depth\n600,1.5,9,4,1,5\n")
    [values] = read_parameters(tmp_path / "p.csv").values()
    assert fill("{dt (s)} {Visc [m^2/s]:.2f} {t.end} {depth (%)} {{dt (s)}}", values) == "600 1.50 9 4 {dt (s)}"
    assert (
        fill(code := "{print (x)} {depth++} {depth()} {t,end} {x[0]} {max(depth)} {{x[0]}} {x.0} {os.sep}", values)
        == code
    )
    for wrong, meant in [("{dt (min)}", "dt_s"), ("{depth (m)}", "depth"), ("{t ennd}", "t_end")]:
        with pytest.raises(Refusal, match=f"there is no parameter .* Did you mean {{{meant}}}"):
            fill(wrong, values)


@pytest.mark.parametrize("value", ["~/data", "$HOME/data", "/opt/bin:${PATH}", "/opt/lib:~/lib", "$(pwd)"])
def test_a_variable_that_a_shell_would_change_is_refused_unless_it_is_in_single_quotes(tmp_path, value):
    (path := tmp_path / "job.toml").write_text(f'ranks = 1\ncommand = "true"\n[env]\nA = "5$ ~3"\nDATA = "{value}"\n')
    with pytest.raises(Refusal, match=r"the variable DATA has a [~$], and no shell reads it"):
        Job.load(path)
    path.write_text(path.read_text().replace(f'"{value}"', f"'{value}'"))
    assert Job.load(path).env["DATA"] == value


def test_a_command_of_very_many_words_is_filled():
    names = [f"day{number}.nc" for number in range(60_000)]  # which took hours when each word looked at all before it
    assert fill_command(["./merge", *names, "{a:text}"], {"a": "x y"}) == ["./merge", *names, "x y"]


def test_a_job_takes_the_numbers_and_paths_that_a_script_has(tmp_path):
    plain = Job(
        command=["echo", "in", "0.1"],
        ranks=2,
        array="3",
        max_slowdown=1.5,
        needs=[7],
        bring=["b"],
    )
    job = Job(
        command=["echo", Path("in"), numpy.float32(0.1)],
        ranks=numpy.int64(2),
        array=3,
        max_slowdown=numpy.float32(1.5),
        needs=numpy.arange(7, 8),
        bring=Path("b"),
    )
    assert msgspec.json.encode(job) == msgspec.json.encode(plain)
    assert Command(numpy.int64(1), Path("my model")).argv == ["my model"]
    with pytest.raises(ValueError, match="`time`: '90' is not a duration"):
        Job(command="true", ranks=1, time=90)


def test_any_heading_is_a_placeholder_whatever_its_spacing(tmp_path):
    (tmp_path / "p.csv").write_text("No. of steps,Porosity %,H [m] max,dt (s)\n100,30,2,5\n")
    [values] = read_parameters(tmp_path / "p.csv").values()
    assert (
        fill("{No. of steps:04} {porosity%} {H [m] max} {dt(s)} {{Porosity %}}", values) == "0100 30 2 5 {Porosity %}"
    )


def test_an_array_may_be_a_range():
    assert Job(command="true", ranks=1, array=range(1, 4)).array == "1,2,3"


def test_a_field_gets_its_type_or_is_named():
    job = Job(command="true", ranks=2.0, key=7, name=2020, priority=numpy.float64(1), needs=None, sites={"a"})
    assert msgspec.json.encode([job.ranks, job.key, job.name, job.priority, job.needs, job.sites]) == (
        b'[2,"7","2020",1,[],["a"]]'
    )
    assert parse_duration(Job(command="true", ranks=1, time=datetime.timedelta(days=1, hours=6)).time) == 108000
    assert Job(command=["ls", "\udce9"], ranks=1, name="\udce9").command[1] == "\udce9"
    for field, value in {"priority": 1.5, "retries": "some", "key": datetime.date.today(), "env": ["A=1"]}.items():
        with pytest.raises(ValueError, match=f"`{field}`: Expected"):
            Job(command="true", ranks=1, **{field: value})


def test_a_conversion_of_pythons_can_be_escaped():
    assert fill('f"{{name!r}} {{other!s:>8}}"', {"name": "x"}) == 'f"{name!r} {other!s:>8}"'


@pytest.mark.parametrize(
    "table",
    [
        "# scenarios\ncase\nwarm\ncold\n",
        "# case\nwarm\ncold\n",
        "# Ada, January\ncase,depth\nwarm,1\ncold,2\n",
        "# Ada, January\n# case,depth\nwarm,1\ncold,2\n",
        "# runs\n# Ada, 2027\nmember,case\n1,warm\n2,cold\n# end\n",
        "# one, two, three\ncase,sea\nwarm,calm\ncold,rough\n",
    ],
)
def test_a_comment_above_a_table_is_told_from_its_header(tmp_path, table):
    (tmp_path / "p.csv").write_text(table)
    (tmp_path / "go.sh").write_text("echo ${TOWLINE_PARAMETER_CASE:-control}\n")
    members = expand(Job(command="sh go.sh", ranks=1, input=tmp_path, parameters=tmp_path / "p.csv"))
    assert [member.spec.env["TOWLINE_PARAMETER_CASE"] for member in members] == ["warm", "cold"]


def test_a_line_that_may_be_a_comment_or_the_header_is_refused(tmp_path):
    (tmp_path / "p.csv").write_text("# scenarios\ncase\nwarm\ncold\n")
    with pytest.raises(Refusal, match="line 1: this may be a comment or the header"):
        read_parameters(tmp_path / "p.csv")


@pytest.mark.parametrize("stdin", ["link/model.in", "alias.in", "model.tmpl"])
def test_standard_input_is_the_jobs_own_file_under_any_name(tmp_path, stdin):
    (tmp_path / "real").mkdir()
    (tmp_path / "real/model.in").write_text("old")
    (tmp_path / "model.tmpl").write_text("{member}")
    (tmp_path / "link").symlink_to("real")
    (tmp_path / "alias.in").symlink_to("link/model.in")
    fields = {"input": tmp_path / "link", "templates": "../model.tmpl:model.in", "stdin": tmp_path / stdin}
    assert expand(Job(command="cat", ranks=1, array="1", **fields))[0].spec.stdin == "model.in"


def test_the_lines_of_a_command_are_one_only_where_a_shell_or_a_dash_says_so():
    command = "\n./model \\\nsteps=5 \\\n  'a\\\nb' \"c\\\nd\" e\\\\\n  --fast\n"
    assert Command(1, command).argv == ["./model", "steps=5", "a\\\nb", "cd", "e\\", "--fast"]
    with pytest.raises(ValueError, match="a line that may be another command"):
        Command(1, "./prepare grid\n./model run\n")
    with pytest.raises(ValueError, match="is one program, and has `: -n`"):
        Command(1, "./ocean : -n 2 ./ice")


def test_a_missing_number_is_an_empty_cell(tmp_path):
    (tmp_path / "p.csv").write_text("member,depth,region\n1,5,EU\n2,NA,NA\n3,7,AS\n")
    assert read_parameters(tmp_path / "p.csv")[2] == {"depth": None, "region": "NA"}


@pytest.mark.parametrize(("suffix", "directory"), [("", "."), (":m{from}", "m5")])
@pytest.mark.parametrize("pattern", ["wrfrst_d01_2020-01-02_00:00:00", "wrfrst*:00:00", "wrfrst*:*:*", "*_??:??:??.nc"])
def test_the_colons_of_a_time_are_part_of_a_pattern(pattern, suffix, directory):
    spec = SimpleNamespace(queue=None)
    Needs([], [f"5:{pattern}{suffix}"], {}).put_into(spec, {"5": [SimpleNamespace(id="5", member=None)]})
    assert [(each.pattern, each.directory) for each in spec.input_from] == [(pattern, directory)]


def test_a_header_that_begins_with_a_hash_may_have_comments_below_it(tmp_path):
    (tmp_path / "p.csv").write_text("# member,case\n# in order\n#1,off\n2,warm\n")
    assert read_parameters(tmp_path / "p.csv") == {2: {"case": "warm"}}
    (tmp_path / "p.csv").write_text("# case,scheme\n# in order\nwarm,old\ncold,new\n")
    with pytest.raises(Refusal, match="line 2: 1 values, but the header names 2"):
        read_parameters(tmp_path / "p.csv", {"case"})


@pytest.mark.parametrize(
    ("table", "problem"),
    [
        ("member,a\n1,10\n#REF!,20\n3,30\n", "spreadsheet's error"),
        ("member;a\n1;10\n###;20\n", "spreadsheet's error"),
        ("member\n1\n#N/A\n", "spreadsheet's error"),
        ("a;b\n500;x\n2.000.000;y\n", "grouped digits"),
        ("a,b\n1,x\n,\n3,z\n", "row is empty"),
        ("a\n1\n\n3\n", "row is empty"),
        *(
            (f"member,a\n1,2\n2,{cell}\n", "not ASCII")
            for cell in ("\u20131.5", "1e\u20113", "1.5\xd710\u207b\xb3", "10\xb2", "\xbd", "\u200e5", "\u22122")
        ),
    ],
)
def test_no_row_is_dropped_or_misread_in_silence(tmp_path, table, problem):
    with pytest.raises(Refusal, match=f"line 3: .*{problem}"):
        expand(job_in(tmp_path, table, command="true"))


@pytest.mark.parametrize(
    "table",
    [
        "member,a\n1,10\n#####\n#done!\n#2,20\n,\n3,30\n",
        "a,b\n1,x\n\n3,z\n,\n,\n",
        "a\n\n1\n\n3\n\n",
        "host,version,years,grid\n192.168.100.200,1.200.300,1990\u20132000,10\xd710\n10.100.100.100,1.2.3,x,5\xd7100\n",
    ],
)
def test_comments_spacing_and_labels_are_no_mistakes(tmp_path, table):
    assert len(expand(job_in(tmp_path, table, command="true"))) == 2


@pytest.mark.parametrize(
    "code",
    ['echo "a = @;"', "echo 'a = @;'", 'echo "one\n@ two"', "cat <<E\nx=@\nE\n", "x=`echo @`", 'sh -c "echo @ b"'],
)
def test_a_quoted_value_is_refused_wherever_its_quotes_do_not_count(code):
    with pytest.raises(Refusal, match="brings its own quotes"):
        fill(code.replace("@", "{a:quoted}"), {"a": "$5 `id`"})


@pytest.mark.parametrize(
    "code",
    [
        "# don't\necho @ # can't",
        """: "it's" '"' \\"; echo @""",
        'echo "$(echo @)"',
        ': <<E\nan " odd\nE\necho @',
        "sh <<'E'\necho @\nE",
        ": ${#x} $((1<<2)); case a in a) echo @;; esac",
    ],
)
def test_a_quoted_value_is_taken_beside_other_quotes(code):
    filled = fill(code.replace("@", "{a:quoted}"), {"a": "$5 `id`"})
    assert subprocess.check_output(["bash", "-c", filled]) == b"$5 `id`\n"


def test_double_braces_alone_are_nothing_to_fill_in(tmp_path):
    (tmp_path / "data").write_text("a={{a}}\n")
    with pytest.raises(Refusal, match="nothing to fill in"):
        expand(job_in(tmp_path, command="true", templates=["data"]))


def test_a_filled_batch_script_has_no_other_directives_than_the_job(tmp_path):
    job = Job(command="./job.sh", batch=True, array="4", input=tmp_path, templates=["job.in:job.sh"])
    (tmp_path / "job.sh").write_text("#!/bin/sh\n#SBATCH -n 1\n")
    for directives, problem in [("-n 3", "other directives"), ("-n 1 -o log.{member}", "such as %a")]:
        (tmp_path / "job.in").write_text(f"#!/bin/sh\n#SBATCH {directives}\necho {{member}}\n")
        with pytest.raises(Refusal, match=problem):
            expand(job)
    (tmp_path / "job.in").write_text("#!/bin/bash\n#SBATCH -n 1\n./tool{member}.sh\n")
    (tmp_path / "tool4.sh").write_text("#!/bin/sh\n")
    [member] = expand(job)
    assert member.spec.queue.copy.interpreter == ["/bin/bash"] and tmp_path / "tool4.sh" in member.code


@pytest.mark.parametrize("comment", ["! a 5' grid", "! at 30\xb015'", "! the users' own"])
def test_a_lone_quote_in_a_namelists_comment_opens_nothing(comment):
    assert fill(f"dx = 5 {comment}\ntitle = {{a:quoted}}\n", {"a": "a b"}).endswith("title = 'a b'\n")


def test_a_variable_is_never_given_the_text_of_none():
    with pytest.raises(ValueError, match="`env` has no value for A"):
        Job(command="true", ranks=1, env={"A": None})


def test_an_id_may_be_one_of_numpys_numbers():
    assert listed(numpy.int64(2)) == listed(numpy.arange(2, 3)) == ["2"]
