#!/bin/bash
# Two bindfs mounts of one folder stand for two hosts of a shared file system. The user holds a delivered file open on
# one, while the job delivers its last version through the other, and then writes. CONTROL=1: both use the folder itself.
[ -n "${CASE_HAS_NAMESPACE:-}" ] || CASE_HAS_NAMESPACE=1 exec unshare -m --propagation private "$0"
. "$(dirname "$(readlink -f "$0")")/../_lib/chains_lib.sh"
mkdir "$top"/{disk,server,login}
trap 'exec 7>&-; towline down >/dev/null 2>&1; umount -l "$top"/{server,login}; finish' EXIT
bindfs "$top/disk" "$top/server" && bindfs "$top/disk" "$top/login" || give_up "bindfs cannot mount"
control && mine=$top/disk its=$top/disk || mine=$top/login its=$top/server
job=$(submit -n 1 --deliver "*.nc:local:$its" --env "TOWLINE_WRITABLE=$top/gates" -- \
    sh -c "echo first >a.nc; touch written; $(gate opened); echo second >a.nc")
has_written() { towline ls "$job" 2>/dev/null | grep -q written; }
await has_written
towline checkpoint "$job" 2>/dev/null
await test -e "$mine/a.nc"
exec 7>>"$mine/a.nc"
open_gate opened
ended "$job"
is "$job" completed || give_up "the job did not complete"
echo mine >&7 || exit 0  # an error tells the user
exec 7>&-
grep -r . "$top/disk" --include='a.nc*'
grep -rqx mine "$top/disk" || { echo "the write succeeded, and is in no file"; exit 1; }
