"""What a job's scripts show of the purpose of its listings and tests."""

import pytest

from towline.client.stale.listings import Folder, listing_of
from towline.programs.name_uses import NameUses


@pytest.mark.parametrize(
    ("script", "lister", "folder", "had", "counted", "others"),
    [
        ("cat obs/*", "shell", "obs", "a", "b c.nc", "a~ .a.swp"),
        ('D=obs; for f in "$D"/*.nc; do :; done', "shell", "obs", "a.nc a.txt", "b.nc", "b.txt"),
        ("cd obs; cat *", "shell", "obs", "a.nc", "b.nc plot.png", "a.nc~"),
        ("n=$(ls *.nc | wc -l)", "shell", "", "", "b.nc", "b.nml"),
        ("ls -t restart.* | head -n 1", "shell", "", "restart.1", "restart.2", "in.2"),
        ("ls obs | wc -l", "program", "obs", "a", "b notes", "a~"),
        ("ls obs | sort >list", "program", "obs", "a", "b", "notes run.sh b.log"),
        ("ls $1 | wc -l", "program", "obs", "", "", "b.nc README.md"),
        ("ls | grep -c dat", "program", "", "a.dat a.txt", "", "b.dat b.txt"),
        ('glob.glob(f"{top}/obs/*.nc")', "program", "obs", "a.nc a.csv", "b.nc", "b.csv"),
        ('find out -name "m$1_*.nc"', "program", "out", "m1_a.nc", "", "m1_b.nc m2_a.nc"),
        ('glob.glob(os.path.join("out", f"m{n}_*.nc"))', "program", "out", "m1_a.nc", "", "m1_b.nc m2_a.nc"),
        ('find . -name "core.*" -delete', "program", "out", "m1.nc", "", "m2.nc"),
        ("exec >run.log; ls -lh out", "program", "out", "m1.nc", "", "m2.nc"),
        ("ls out | grep m$1", "program", "out", "m1.nc", "", "m2.nc"),
        ("cp *.nml $W; cd $W; cp *.nc $SLURM_SUBMIT_DIR", "shell", "", "a.nml m1.nc", "b.nml", "m2.nc"),
        ("cd $SLURM_SUBMIT_DIR; cat *.nc", "shell", "", "a.nc", "b.nc", ""),
        ("ID=1.; gzip out.$ID*", "shell", "", "out.1.a", "out.1.b", "out.2.a out.10.a"),
        ("./model; ls -l out/* 2>&1 || true; rm -f out/*.tmp", "shell", "out", "1.nc", "", "2.nc 2.tmp"),
        ("cat *.nml\nprint((a + b)*t)", "shell", "", "a.nml", "b.nml", "notes.txt"),
        ("cat in.[0-9]\npython <<'END'\nprint(x[12], [path], a * b)\nEND", "shell", "", "in.1", "in.2", "x1 t"),
        ("(( m = n * 2 )); cat *.nml; let m=n*2; [[ $a == fig* ]]", "shell", "", "fig1.png", "b.nml", "fig2.png"),
        ("awk '{\n print $1 * 2\n}' a; cat *.nml  # don't cp *", "shell", "", "fig1.png", "b.nml", "fig2.png"),
        ("cp * $TMPDIR", "shell", "", "in.1", "in.2", "notes.txt"),
        ("cat in/${CASE}_*.nc", "shell", "in", "exp_ctl_1.nc", "", "exp_warm_1.nc"),
        ('CASE=exp_ctl; cat "in/${CASE}"_*.nc', "shell", "in", "exp_ctl_1.nc", "exp_ctl_2.nc", "exp_warm_1.nc"),
        ("cp *.nml run_$ID; gzip run_$ID/*.nc $(pwd)/x/*.nc ../*.nc", "shell", "", "a.nml a.nc", "b.nml", "b.nc"),
        ("cp *.nml run; gzip run/*.nc", "shell", "run", "a.nc", "b.nc", "b.nml"),
        ("(cd run && gzip *.nc); cat *.nml", "shell", "", "", "b.nml", "b.nc"),
        ("pack() { gzip *.nc; }; rm *.o; cd $W; pack; cd ..; cat *.log", "shell", "", "", "", "b.nc b.log"),
        ("find . -name 'restart_*.nc' | sort | tail -n 1", "program", "", "old.dat", "restart_1.nc", "old.dat"),
        ("find . -name 'core.*' -exec rm {} +; find . ! -name '*.nc'", "program", "", "a.dat", "", "a.dat core.1 a.nc"),
        (
            "/bin/rm -f *.log; \\rm *.a; command rm *.b; $RM *.c; /bin/ls *.d",
            "shell",
            "",
            "",
            "",
            "x.log x.a x.b x.c x.d",
        ),
        ('files=(obs/*.nc); n="$(cat obs/*.csv | wc -l)"', "shell", "obs", "", "b.nc b.csv", "b.txt"),
        ("#!/bin/csh\n@ n = 2 * 3\nforeach f (*.nc)\nend", "shell", "", "in.1", "b.nc", "in.2"),
        ("echo *** start ***; sbatch --wrap 'cat *.nc'", "shell", "", "in.1", "", "in.2 b.nc"),
        ("glob.glob('*.nc'); out.glob('*.csv')", "program", "", "a.nc a.csv", "b.nc", "b.csv"),
        ('if [ -z "$C" ]; then C=ctl; fi; cat obs/${C}_*', "shell", "obs", "exp_a", "", "ctl_b"),
        ("[[ -n $C ]] || C=ctl\ncat obs/${C}_*", "shell", "obs", "exp_a", "", "ctl_b"),
        ("case $1 in a) C=ctl;; b) cat obs/${C}_*;; esac", "shell", "obs", "exp_a", "", "ctl_b"),
        ("if true; then\n C=ctl\n cat obs/${C}_*\nfi", "shell", "obs", "ctl_a", "ctl_b", "exp_b"),
        ("if true; then :; fi; a && b\nC=ctl; cat obs/${C}_*", "shell", "obs", "ctl_a", "ctl_b", "exp_b"),
        ("M=m`printf 01`; N=n; N+=$1; cat obs/$M* obs/$N*", "shell", "obs", "m01_a", "", "m02_a n2"),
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
        ("julia tools/run.jl", "program", "tools", "run.jl a.toml", "", "b.toml"),
        ("ls -lt | head; ./model in.$1", "program", "", "in.1", "", "in.2"),
        ("ls | sort; ./model in.1", "program", "", "in.1", "", "in.2"),
        ('case $1 in\n *) n=$((2 * $1));;\nesac; echo "$*" ${1%.*}; rm -f *.o', "shell", "", "in.1", "", "in.2 a.o"),
        ('echo "*** start *"; grep "in.*" list; expr 2 \\* 3; rm -f *.o', "shell", "", "in.1", "", "in.2"),
    ],
)
def test_which_new_names_a_listing_was_after(script, lister, folder, had, counted, others):
    place = Folder([f"/top/{folder}".rstrip("/")], not folder, dict.fromkeys(had.split(), 1), had.split()[:1], ())
    listing = listing_of(place, {lister: 1}, NameUses([script]), for_jobs=False)
    assert list(filter(listing.sought_ns, f"{counted} {others}".split())) == counted.split()


@pytest.mark.parametrize(
    ("script", "folder", "used", "unused", "written", "name", "counts"),
    [
        ("cat obs/*", "obs", "a", "", "", "b", True),
        ("cat *.nc", "", "a.nc", "", "", "b.nc", True),
        ("ls obs | wc -l", "obs", "", "a", "", "b", True),
        ("touch done.$1; [ $(ls done.* | wc -l) = 3 ] && ./merge", "", "", "", "done.1", "done.2", True),
        ('echo "$(ls out | wc -l) files so far"', "out", "", "", "1.nc", "2.nc", False),
        ("cp *.nc $ARCHIVE", "", "", "", "1.nc", "2.nc", False),
        ("ls -t restart.$1.* | head -n 1", "", "restart.1.a", "restart.2.a", "", "restart.2.b", False),
        ("[ $1 = all ] && cat out/*.nc; cat out/$1.*", "out", "1.nc", "2.nc", "", "3.nc", False),
        ("unpack() { tar xf *.tar; }; cat *.nml", "", "a.nml", "", "", "b.tar", False),
        ("rm -f out/$1.*; cd $W; cp *.nc ..", "out", "", "", "", "2.nc", False),
        ("cat *.nml $OUT/*.nc", "", "a.nml a.nc", "", "", "2.nc", False),
        ("[name for name in os.listdir('out') if is_mine(name)]", "out", "1.nc", "", "", "2.nc", False),
        ("find obs -type f | sort | xargs cat", "obs", "a", ".a.swp", "", "b", True),
        ("D=$TOP/obs; find $D/ -type f -print0 | xargs -0 cat", "obs", "", "", "", "b", True),
        ("find ./obs -type f -exec cat {} + >all", "obs", "a", "", "", "b", True),
        ("ls obs | while read f; do\n cat obs/$f\ndone", "obs", "a", "", "", "b", True),
        ("for f in $(ls -1 obs); do cat obs/$f; done", "obs", "a", "", "", "b", True),
        ("ncrcat $(find obs -type f | sort) all.nc", "obs", "a", "", "", "b", True),
        ("for f in sorted(os.listdir('obs')):\n    add(f)\nif x: pass", "obs", "a", "", "", "b", True),
        ("for f in Path('obs').iterdir(): add(f)", "obs", "a", "", "", "b", True),
        ("for f in os.listdir('out'):\n    x = f\n    if mine(x): add(f)", "out", "1.nc", "", "", "2.nc", False),
        ("for f in $(ls out); do case $f in $1) cat $f;; esac; done", "out", "1", "", "", "2", False),
        ("ls out | while read f; do [ $f = $1 ] && cat $f; done", "out", "1", "", "", "2", False),
        ("find out -type f | grep $1 | xargs cat", "out", "1", "", "", "2", False),
        ("find out -name $1 | xargs cat", "out", "1", "", "", "2", False),
        ("find out -type f | xargs ls -l; echo has $(ls out)", "out", "", "", "", "2", False),
        ("find out -type f -exec chmod g+r {} +; names=$(ls out)", "out", "", "", "", "2", False),
        ('if [ -n "$(ls out)" ]; then cat out/$1; fi', "out", "1", "", "", "2", False),
        ("find out/$1 -type f | xargs cat", "out", "", "", "", "2", False),
        ("find in -type f | xargs cat", "out", "1", "", "", "2", False),
        ("find out -type f | xargs gzip", "out", "", "", "1.gz", "2", False),
        ("[ $1 = all ] && find out -type f | xargs cat", "out", "1", "2", "", "3", False),
    ],
)
def test_which_names_of_other_jobs_count(script, folder, used, unused, written, name, counts):
    used_ns = dict.fromkeys(used.split(), 2) | dict.fromkeys(unused.split(), 0)
    place = Folder([f"/top/{folder}".rstrip("/")], not folder, used_ns, written.split(), ())
    listing = listing_of(place, {"shell": 1, "program": 1}, NameUses([script]), for_jobs=True)
    assert bool(listing.sought_ns(name)) == counts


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
    listing = listing_of(Folder(["/top"], True, {"in.1": 0}, (), ()), {"shell": 1}, scripts, for_jobs=False)
    assert bool(listing.sought_ns("in.2")) == counts


def test_a_later_listing_for_something_else_does_not_date_a_pattern():
    place = Folder(["/top"], True, {"a.nml": 2}, ["1.nc"], ())
    listing = listing_of(place, {"shell": 9}, NameUses(["cp *.nml $W; ./model; gzip *.nc"]), for_jobs=False)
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
    listing = listing_of(Folder(["/top"], True, {"run1": 1}, (), ()), {"shell": 1}, NameUses([script]), for_jobs=False)
    assert (listing.sought_ns("run2"), listing.sought_ns("run.py", may_be_folder=False)) == (1, 0)
