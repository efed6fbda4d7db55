#!/bin/bash
# The calls with which astropy's FITS files and joblib's workers begin. CONTROL=1: with the remedies.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cat >astropy_probe.py <<'END'
import mmap, os, sys, tempfile
fd, name = tempfile.mkstemp(dir="/dev/shm" if sys.argv[1:] else None)
os.write(fd, b" ")
with mmap.mmap(fd, 1, access=mmap.ACCESS_WRITE) as mapping:
    mapping.flush()
os.close(fd), os.remove(name)
END
cat >joblib_folder.py <<'END'
import os, sys, tempfile
os.rmdir(tempfile.mkdtemp(prefix="joblib_memmapping_folder_", dir="." if sys.argv[1:] else "/dev/shm"))
END
status=0
for each in *.py; do
    python "$each" || give_up "$each fails by itself"
    job=$(submit -n 1 -- python "$each" $(control && echo remedy)); ended "$job"; show "$job"
    is "$job" completed || status=1
done
exit $status
