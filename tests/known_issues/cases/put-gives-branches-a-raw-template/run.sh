#!/bin/bash
# The user edits the template of a branch's members, and puts it. CONTROL=1: they are members of a submitted array.
. "$(dirname "$0")/../_lib/clients_one.sh"
printf 'seed={member}\nend=10\n' >nml
model=(-n 1 -- sh -c "$AWAIT_GO; head -n1 nml")
members=(--name gyre --array 1-2 --template nml)
if control; then
    must quiet submit "${members[@]}" "${model[@]}" >/dev/null
else
    must quiet submit --name spin "${model[@]}" >/dev/null
    must has spin ready
    must quiet checkpoint spin
    must quiet branch spin "${members[@]}" >/dev/null
    must quiet cancel spin
fi
sed -i s/end=10/end=20/ nml
towline put gyre:1-2 nml
must go gyre:1-2
must towline wait gyre:1-2 --timeout 60s
got="$(towline logs gyre:1) $(towline logs gyre:2)"
echo "the members read: $got"
[ "$got" = 'seed=1 seed=2' ]
