"""What a job's scripts show of the purpose of its listings and tests."""

import pytest

from towline.client.listings import listing_of
from towline.programs.name_uses import NameUses


@pytest.mark.parametrize(
    ("script", "lister", "folder", "had", "counted", "others"),
    [
        ("cat obs/*", "shell", "obs", "a", "b c.nc", "a~ .a.swp"),
        ('D=obs; for f in "$D"/*.nc; do :; done', "shell", "obs", "a.nc a.txt", "b.nc", "b.txt"),
        ("cd obs; cat *", "shell", "obs", "a.nc", "b.nc", "README plot.png"),
        ("n=$(ls *.nc | wc -l)", "shell", "", "", "b.nc", "b.nml"),
        ("ls -t restart.* | head -n 1", "shell", "", "restart.1", "restart.2", "in.2"),
        ("ls obs | wc -l", "program", "obs", "a", "b", "notes run.sh b.log"),
        ("ls $1 | wc -l", "program", "obs", "", "b.nc", "README.md"),
        ("ls | grep -c dat", "program", "", "a.dat a.txt", "b.dat", "b.txt"),
        ('glob.glob(f"{top}/obs/*.nc")', "program", "obs", "a.nc a.csv", "b.nc", "b.csv"),
        ("gzip out.$ID*", "shell", "", "out.1.a", "out.1.b", "out.2.a out.10.a"),
        ("./model; ls -l out/* 2>&1 || true; rm -f out/*.tmp", "shell", "out", "1.nc", "", "2.nc 2.tmp"),
        ("ls -lt | head; ./model in.$1", "program", "", "in.1", "", "in.2"),
        ("ls | sort; ./model in.1", "program", "", "in.1", "", "in.2"),
        ('case $1 in\n *) n=$((2 * $1));;\nesac; echo "$*" ${1%.*}; rm -f *.o', "shell", "", "in.1", "", "in.2 a.o"),
        ('echo "*** start *"; grep "in.*" list; expr 2 \\* 3; rm -f *.o', "shell", "", "in.1", "", "in.2"),
    ],
)
def test_which_new_names_a_listing_was_after(script, lister, folder, had, counted, others):
    listing = listing_of(
        [f"/top/{folder}".rstrip("/")], had.split(), {lister: 1}, NameUses([script]), is_top=not folder
    )
    assert [name for name in f"{counted} {others}".split() if listing and listing.is_after(name)] == counted.split()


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
