# A job waited for ever if one of a site's servers lacked a dataset's mount

Noted by a model that read the code, and then shown by a test. A piece's hash chose the server whose host lacked the mount, and no other site had the file. The job waited, though the site's other server could read it.

**Cause.** `ask_site` went on to the next server only if the first was down.

**Fix.** It goes on whenever the answer is that the piece is out of reach.

**Cost.** A piece that is really out of reach is asked of each of the site's servers.

**Test.** `test_a_server_that_lacks_the_mount_...` in `tests/store/test_datasets.py`.

Its first test patched a function in the test's own process, while the servers ran in others, and so passed without the fix. It now asks two stand-in servers.
