#!/bin/bash
# Two members append to a table, and a job that follows both moves it away. When all have ended, the user fetches the
# members, and submits a follower of that job. CONTROL=1: without the fetches.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script member.sh <<<'echo $1 >>table'
script gather.sh --dependency=afterok:1:2 <<<'mv table table.1'
script next.sh --dependency=afterok:3 <<<'echo d >>table'
submit member.sh a >/dev/null; submit member.sh b >/dev/null
ended "$(submit gather.sh)"
control || { towline fetch 1 . && towline fetch 2 .; } || give_up fetch
ended "$(submit next.sh)"; show 4
is 4 completed || exit 0  # a failure would tell the user
same "the last job's table" "$(towline cat 4 table | line)" d
