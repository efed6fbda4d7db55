"""What a job's scripts show of the purpose of its listings and tests."""

import pytest

from towline.client.stale.listings import Folder, listing_of
from towline.programs.name_uses import NameUses
from towline.shell.given_values import with_given_values


@pytest.mark.parametrize(
    ("script", "lister", "folder", "had", "counted", "others"),
    [
        ("cat obs/*", "shell", "obs", "a", "b c.nc", "a~ .a.swp"),
        ('D=obs; for f in "$D"/*.nc; do :; done', "shell", "obs", "a.nc a.txt", "b.nc", "b.txt"),
        ("cd obs; cat *", "shell", "obs", "a.nc", "b.nc plot.png", "a.nc~"),
        ("n=$(ls *.nc | wc -l)", "shell", "", "", "b.nc", "b.nml"),
        ("ls -t restart.* | head -n 1", "shell", "", "restart.1", "restart.2", "in.2"),
        ("ls obs | wc -l", "ls", "obs", "a", "b notes", "a~"),
        ("ls obs | sort >list", "ls", "obs", "a", "b notes run.sh b.log", ""),
        ("ls $1 | wc -l", "ls", "obs", "", "b.nc README.md", ""),
        ("ls | grep -c dat", "ls", "", "a.dat a.txt", "b.dat b.txt", ""),
        ('glob.glob(f"{top}/obs/*.nc")', "python", "obs", "a.nc a.csv", "b.nc", "b.csv"),
        ('find out -name "m$1_*.nc"', "find", "out", "m1_a.nc", "m1_b.nc m2_a.nc", ""),
        ('glob.glob(os.path.join("out", f"m{n}_*.nc"))', "python", "out", "m1_a.nc", "m1_b.nc m2_a.nc", ""),
        ('find . -name "core.*" -delete', "find", "out", "m1.nc", "", "m2.nc"),
        ("exec >run.log; ls -lh out", "ls", "out", "m1.nc", "", "m2.nc"),
        ("ls out | grep m$1", "ls", "out", "m1.nc", "m2.nc", ""),
        ("cp *.nml $W; cd $W; cp *.nc $SLURM_SUBMIT_DIR", "shell", "", "a.nml", "b.nml", "m2.nc"),
        ("cd $SLURM_SUBMIT_DIR; cat *.nc", "shell", "", "a.nc", "b.nc", ""),
        ("ID=1.; gzip out.$ID*", "shell", "", "out.1.a", "out.1.b", "out.2.a out.10.a"),
        ("./model; ls -l out/* 2>&1 || true; rm -f out/*.tmp", "shell", "out", "1.nc", "", "2.nc 2.tmp"),
        ("cat *.nml\nprint((a + b)*t)", "shell", "", "a.nml", "b.nml", "notes.txt"),
        ("cat in.[0-9]\npython <<'END'\nprint(x[12], [path], a * b)\nEND", "shell", "", "in.1", "in.2", "x1 t"),
        ("(( m = n * 2 )); cat *.nml; let m=n*2; [[ $a == fig* ]]", "shell", "", "fig1.png", "b.nml fig2.png", ""),
        ("awk '{\n print $1 * 2\n}' a; cat *.nml  # don't cp *", "shell", "", "fig1.png", "b.nml", "fig2.png"),
        ("cp * $TMPDIR", "shell", "", "in.1", "in.2 notes.txt", ""),
        ("cat in/${CASE}_*.nc", "shell", "in", "exp_ctl_1.nc", "exp_warm_1.nc", ""),
        ('CASE=exp_ctl; cat "in/${CASE}"_*.nc', "shell", "in", "exp_ctl_1.nc", "exp_ctl_2.nc", "exp_warm_1.nc"),
        ("cp *.nml run_$ID; gzip run_$ID/*.nc $(pwd)/x/*.nc ../*.nc", "shell", "", "a.nml", "b.nml", "b.nc"),
        ("cp *.nml run; gzip run/*.nc", "shell", "run", "a.nc", "b.nc", "b.nml"),
        ("(cd run && gzip *.nc); cat *.nml", "shell", "", "", "b.nml", "b.nc"),
        ("pack() { gzip *.nc; }; rm *.o; cd $W; pack; cd ..; cat *.log", "shell", "", "", "", "b.nc b.log"),
        ("find . -name 'restart_*.nc' | sort | tail -n 1", "find", "", "old.dat", "restart_1.nc", "old.dat"),
        ("find . -name 'core.*' -exec rm {} +; find . ! -name '*.nc'", "find", "", "a.dat", "a.dat core.1 a.nc", ""),
        (
            "/bin/rm -f *.log; \\rm *.a; command rm *.b; $RM *.c; /bin/ls *.d",
            "shell",
            "",
            "",
            "x.c",
            "x.log x.a x.b x.d",
        ),
        ('files=(obs/*.nc); n="$(cat obs/*.csv | wc -l)"', "shell", "obs", "", "b.nc b.csv", "b.txt"),
        ("#!/bin/csh\n@ n = 2 * 3\nforeach f (*.nc)\nend", "shell", "", "in.1", "b.nc", "in.2"),
        ("echo *** start ***; sbatch --wrap 'cat *.nc'", "shell", "", "in.1", "", "in.2 b.nc"),
        ("glob.glob('*.nc'); out.glob('*.csv')", "python", "", "a.nc a.csv", "b.nc b.csv", ""),
        ('if [ -z "$C" ]; then C=ctl; fi; cat obs/${C}_*', "shell", "obs", "exp_a", "ctl_b", ""),
        ("[[ -n $C ]] || C=ctl\ncat obs/${C}_*", "shell", "obs", "exp_a", "ctl_b", ""),
        ("case $1 in a) C=ctl;; b) cat obs/${C}_*;; esac", "shell", "obs", "exp_a", "ctl_b", ""),
        ("if true; then\n C=ctl\n cat obs/${C}_*\nfi", "shell", "obs", "ctl_a", "ctl_b", "exp_b"),
        ("if true; then :; fi; a && b\nC=ctl; cat obs/${C}_*", "shell", "obs", "ctl_a", "ctl_b", "exp_b"),
        ("M=m`printf 01`; N=n; N+=$1; cat obs/$M* obs/$N*", "shell", "obs", "m01_a", "m02_a n2", ""),
        ("cat obs/[^_]*.dat", "shell", "obs", "a.dat", "b.dat", "_b.dat"),
        ("cat obs/[[:digit:]]*", "shell", "obs", "1", "2", "b"),
        ("pack() { gzip *.nc; }; cat *.nml", "shell", "", "a.nml", "b.nml", "b.nc"),
        ("if [ $P ]; then gzip *.nc; fi; [ $Q ] && gzip *.q\ncat *.nml", "shell", "", "a.nml", "b.nml", "b.nc b.q"),
        ("if [ $P ]; then gzip *.nc; fi; cat *.nml", "shell", "", "a.nml a.nc", "b.nml b.nc", ""),
        ("if [ $P ]; then gzip *.nc; fi", "shell", "", "", "b.nc", ""),
        ("if a; then for f in *.nc; do echo $f; done; fi; cat *.nml", "shell", "", "a.nml", "b.nml b.nc", ""),
        ("main() { all=(*.nc); }; main; cat *.nml", "shell", "", "a.nml", "b.nml b.nc", ""),
        ('pack() {\nfor f in *.nc; do gzip "$f"; done\n}\ncat *.nml', "shell", "", "a.nml", "b.nml", "b.nc"),
        ("a && { for f in *.nc; do echo $f; done; }; for f in *.x; do cat $f; done", "shell", "", "a.x", "b.nc", ""),
        ("julia tools/run.jl", "other", "tools", "run.jl a.toml", "b.toml", ""),
        ("ls -lt | head; ./model in.$1", "ls", "", "in.1", "", "in.2"),
        ("ls | sort; ./model in.1", "ls", "", "in.1", "in.2", ""),
        ('case $1 in\n *) n=$((2 * $1));;\nesac; echo "$*" ${1%.*}; rm -f *.o', "shell", "", "in.1", "", "in.2 a.o"),
        ('echo "*** start *"; grep "in.*" list; expr 2 \\* 3; rm -f *.o', "shell", "", "in.1", "", "in.2"),
        ("cat obs/*.nc; sh -c 'cat obs/*.csv'", "shell", "obs", "a.nc", "b.nc b.csv", ""),
        ("P='*.csv'; cat obs/*.nc obs/$P", "shell", "obs", "a.nc", "b.nc b.csv", ""),
        ("b=${1%.*}; cat obs/*.nc", "shell", "obs", "a.nc", "b.nc", "b.csv"),
        ("ls -lt obs | head; ./model", "other", "obs", "a", "b", ""),
        ("glob.glob('obs/*.nc'); os.listdir(where)", "python", "obs", "a.nc", "b.nc b.csv", ""),
        ("find obs -name '*.nc' >list", "program", "obs/2001", "a.nc", "b.nc", "b.csv"),
    ],
)
def test_which_new_names_a_listing_was_after(script, lister, folder, had, counted, others):
    place = Folder([f"/top/{folder}".rstrip("/")], not folder, dict.fromkeys(had.split(), 1), ())
    listing = listing_of(place, {lister: 1}, NameUses([script]))
    assert list(filter(listing.sought_ns, f"{counted} {others}".split())) == counted.split()


@pytest.mark.parametrize(
    ("call", "name", "text", "counts"),
    [
        ("python3 model.py", "model.py", "print(a, b * c, d *e)", False),
        ("./model in", "in", "files = *", False),
        ("./post", "post", "#!/usr/bin/env python3\nx = y * 2", False),
        ("./post", "post", "#!/bin/bash -e\ncat in.*", True),
        ("sh -e tools/post 1", "post", "cat in.*", True),
        ("./post.sh", "post.sh", "cat in.*", True),
        ("cd $W; $TOP/post.sh", "post.sh", "cat in.*", False),
    ],
)
def test_only_shell_code_has_bare_patterns(call, name, text, counts):
    scripts = NameUses([f"rm -f *.tmp; {call}", text], [name])
    listing = listing_of(Folder(["/top"], True, {"in.1": 0}, ()), {"shell": 1}, scripts)
    assert bool(listing.sought_ns("in.2")) == counts


def test_a_later_listing_for_something_else_does_not_date_a_pattern():
    place = Folder(["/top"], True, {"a.nml": 2}, ())
    listing = listing_of(place, {"shell": 9}, NameUses(["cp *.nml $W; ./model; gzip *.nc"]))
    assert (listing.sought_ns("b.nml"), listing.sought_ns("2.nc")) == (2, 9)


@pytest.mark.parametrize(
    ("script", "only_touches"),
    [
        ("[ -f log ] || touch log; echo rule >>log", True),
        ('[ -f "$in" ] || exit 1\nif [ ! -e "$1" ]; then\n touch "$1"; chmod g+w "$1"\nfi\necho rule >>"$1"', True),
        ("if not log.exists():\n    log.touch()\nadd(rule)", True),
        ("[ -f log ] || { touch log; echo head >>log; }", False),
        ("test ! -f log && touch log && ./head.sh", False),
        ("[[ -e log ]] || new=1; touch log; [[ $new ]] && echo head >>log", False),
        ("start() {\n [ -f $1 ] && return\n touch $1\n echo head >>$1\n}", False),
        ("if ! ls log; then touch log; echo head >>log; fi", False),
        ("if not log.exists():\n    log.touch()\n    add(head)", False),
        ("./compiled", False),
    ],
)
def test_whether_more_than_a_touch_depends_on_a_test(script, only_touches):
    assert NameUses([script]).only_touches_if_missing("log") == only_touches


@pytest.mark.parametrize("script", ["cat run*/result", "for d in run*/; do :; done"])
def test_a_pattern_in_a_folders_place_takes_no_plain_file(script):
    listing = listing_of(Folder(["/top"], True, {"run1": 1}, ()), {"shell": 1}, NameUses([script]))
    assert (listing.sought_ns("run2"), listing.sought_ns("run.py", may_be_folder=False)) == (1, 0)


@pytest.mark.parametrize(
    ("script", "counts"),
    [
        ("ls obs/* >list", True),
        ("./model", True),
        ("cat $(ls -t obs/* | head -n 1)", False),
        ("cat $(ls obs/* | sort -n | tail -1); n=$(ls obs/* | wc -l)", True),
        ("ls obs/* | tail -n 10 >list", True),
        ("rm -f obs/*", False),
    ],
)
def test_a_name_that_has_gone_counts_unless_the_job_picks_one_or_tidies_up(script, counts):
    listing = listing_of(Folder(["/top/obs"], False, {"a": 0}, ()), {"shell": 1}, NameUses([script]))
    assert bool(listing.taken_ns("a", is_folder=False)) == counts


@pytest.mark.parametrize(
    ("script", "counted"),
    [
        ("set -euo pipefail\ncat out.$1.*", "2"),
        ('ID="$1"; cat "out.${ID}".*', "2"),
        ("#SBATCH --export=RUN\ncat out.$RUN.*", "3"),
        ("ID=$(printf %03d $RUN)\ncat out.$ID.*", "003"),
        ("shift; cat out.$1.*", "2 3 003"),
        ("set -- 3; cat out.$1.*", "2 3 003"),
        ("f() { cat out.$1.*; }; f 3", "2 3 003"),
        ("cat out.$2.*", "2 3 003"),
        ("RUN=2; cat out.$RUN.*", "2"),
        ("((RUN--)); cat out.$RUN.*", "2 3 003"),
        ("read RUN <next; cat out.$RUN.*", "2 3 003"),
        (". ./settings; cat out.$RUN.*", "2 3 003"),
    ],
)
def test_a_pattern_has_the_values_that_its_script_was_given_unless_that_may_change_them(script, counted):
    text = with_given_values(f"{script}\nK=$KEY ./model $KEY", ["2", "*"], {"RUN": "3", "KEY": "secret"})
    listing = listing_of(Folder(["/top"], True, {}, ()), {"shell": 1}, NameUses([text]))
    assert [each for each in ("2", "3", "003") if listing.sought_ns(f"out.{each}.nc")] == counted.split()
    assert "secret" not in text


@pytest.mark.parametrize(
    ("script", "sure"),
    [("cat hist_2001_??.nc", "hist_2001_01.nc"), ("cat hist_$1_??.nc", ""), ("eval $(setup); cat $X", "")],
)
def test_a_name_was_surely_sought_only_by_a_pattern_that_is_spelt_out(script, sure):
    listing = listing_of(Folder(["/top"], True, {}, ()), {"shell": 1}, NameUses([script]))
    assert listing.sought_ns("hist_2001_01.nc")
    assert list(filter(listing.sure.sought_ns, ["hist_2001_01.nc", "hist_2002_01.nc"])) == sure.split()
