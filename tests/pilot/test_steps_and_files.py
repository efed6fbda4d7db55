"""What a script and its step tell each other never overtakes the files that they wrote before."""

import pytest

from tests.pilot.test_steps import outcome

WRITE = "for ((n = 1; n <= 1000; n++)); do echo $day > $n; done"
ON_THE_OTHER_NODE = "[ $PMI_RANK = 1 ] || exit 0"
SCRIPTS = {
    "output": f"""
        srun bash -c '{ON_THE_OTHER_NODE}; for day in 1 2 3 4; do mkdir $day; (cd $day; {WRITE}); echo $day; done' |
            while read day; do read seen < $day/1000; echo $seen; done""",
    "input": f"""
        for day in 1 2 3 4; do mkdir $day; (cd $day; {WRITE}); echo $day; done |
            srun bash -c '{ON_THE_OTHER_NODE}; while read day; do read seen < $day/1000; echo $seen; done'""",
    "signal": f"""
        srun bash -c 'trap : USR1; : > up$PMI_RANK; {ON_THE_OTHER_NODE}
            day=0; look() {{ read seen < $((++day))/1000; echo $seen; : > had$day; }}
            trap look USR1; : > had0; until [ $day = 4 ]; do sleep 0.001; done 2> /dev/null; true' &
        for day in 1 2 3 4; do
            until [ -e up0 -a -e had$((day - 1)) ]; do sleep 0.01; done
            mkdir $day; (cd $day; {WRITE}); kill -USR1 $!
        done; wait""",
}


@pytest.mark.parametrize("way", SCRIPTS)
async def test_the_files_are_there_when_the_word_comes(two_sites, way):
    _, stdout, stderr = await outcome(two_sites, 2, SCRIPTS[way])
    assert (stdout.split(), stderr) == (list("1234"), "")
