#!/bin/bash
# Members with templates each submit a job with singleton, which updates one shared count. CONTROL=1: no template.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo 'member{member}' >namelist
mkdir "$top/shared"; echo 0 >"$top/shared/count"
script tally.sh '-J tally' <<END
count=\$(cat $top/shared/count); sleep 3; echo \$((count + 1)) >$top/shared/count
END
script model.sh <<<'cat namelist; sbatch -d singleton tally.sh'
submit --array 1-3 $(control || echo --template namelist) --env "TOWLINE_WRITABLE=$top/shared" model.sh >/dev/null
ended 1 2 3 4 5 6; show 4 5 6
same "the count" "$(cat "$top/shared/count")" 3
