# `run -- ../build/model` could not start if the input directory had a link to the model or its folder

Found by a model testing the clients' fixes. On a deployment of one machine, the job failed with "No such file or directory".

**Cause.** The job names the bundle's copy of the program. The link makes that path one of the job's own files, so the proxy fetched that one and
never the bundle's, which it then gave to the kernel. A job with its own loader was spared, since the loader is given the file that was found.

**Fix.** The kernel is given the job's file too.

**Test.** `test_a_program_starts_by_its_own_path_though_a_link_leads_to_it` in `tests/cli/test_run.py`.
