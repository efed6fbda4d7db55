# A user could not move files out of a delivered folder

**Found by** a model testing new fixes.

**How it showed.** A default ACL gave the user `rwx` below the root, but a new subfolder had the mask `r-x`. This was never released.

**Cause.** Each folder got exactly the job's mode, usually 755. But its owner is the deployment's account, and not the job's user.

**Fix.** A class that may read and enter the folder is also offered the right to write, and the default ACL or the umask decides. The folder still
gets at least the job's mode, and one of mode 700 stays private.

**Test.** `test_the_site_decides_whether_those_who_may_read_a_new_folder_may_write_there` in `tests/store/test_delivery_meddling.py`.
