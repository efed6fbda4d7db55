#!/bin/bash
# Two legs rewrite a restart file. The user fetches only that file of the first, and submits a third leg.
# CONTROL=1: the first is fetched whole.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo 0 >restart
script one.sh <<<'echo 1 >restart; echo done >log1'
script two.sh --dependency=afterok:1 <<<'echo 2 >restart'
script three.sh --dependency=afterok:2 <<<'cp restart seen'
submit one.sh >/dev/null; ended "$(submit two.sh)"
if control; then towline fetch 1 .; else towline fetch 1 . --include restart; fi || give_up fetch
ended "$(submit three.sh)"; show 3
same "it saw" "$(towline cat 3 seen)" 2
