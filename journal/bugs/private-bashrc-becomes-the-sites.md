# private-bashrc-becomes-the-sites

Found by a model testing real programs and travelling software. A sourced `~/.bashrc` of mode 600 became the site account's.

**Cause.** It stayed behind with no record, so the node took it for one that the job did not name.

**Fix.** A named login file that is private is recorded as left behind. Recording every named private file was rejected, as that would take it out of a folder that `--bring` names.

**Test.** `tests/end_to_end/test_submitters_files.py`.
