#!/bin/bash
# Jobs use changed inputs by a glob, by a test, and by a link. CONTROL=1: each opens the changed name.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir obs; echo 1 >obs/a; touch GO_ON; echo 1990 >era.1990; echo 1991 >era.1991; ln -s era.1990 forcing
uses=('cat obs/*' 'test -e GO_ON || echo stops' 'cat forcing')
control && uses=('cat obs/a obs/b' 'cat era.1989 || echo stops' 'cat era.1991') && echo 1989 >era.1989
wanted=('1 2' stops 1991)
for n in 0 1 2; do sb -o "out.$n" --wrap "$(gate changed); ${uses[n]}; true" >/dev/null; done
echo 2 >obs/b; rm -f GO_ON era.1989; ln -sfn era.1991 forcing
sleep 0.1; open_gate changed; drain; reasons
read -ra state <<<"$(states)"
status=0
for n in 0 1 2; do
    [ "${state[n]}" = FAILED ] || same "${uses[n]}" "$(line <"out.$n")" "${wanted[n]}" || status=1
done
exit $status
