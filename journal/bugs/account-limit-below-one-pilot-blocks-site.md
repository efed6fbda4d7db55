# A pilot wider than its account's limit waited for ever, and kept small jobs off an idle cluster

Found by a model testing the operator's side, with `GrpTRES=node=2` and a job of four nodes.

**Cause.** Slurm says `AssocGrpNodeLimit` both of a job that waits for its group's others and of one that can never fit. Towline always took it for the first.

**Fix.** `site/providers/slurm_groups.py` reads the limits of the user, the account, its parents and the QOS from `scontrol show assoc_mgr`. A pilot that exceeds one by itself is replaced by narrower ones. Once those start, the scheduler finds out how much the site grants, as it does elsewhere. A limit that the centre hides, or that admits no node at all, changes nothing.

**Rejected.** Narrowing whenever none of the user's jobs runs. Colleagues' jobs count against the same limit, so a busy account would be left with pilots of one node.

**Test.** `test_a_pilot_waits_for_its_group_only_if_it_could_fit_alone` in `tests/site/test_pilot_widths.py`. The original case was rerun against a real Slurm with accounting. Limits of parents, users and a QOS were tried only against a mock.

**Cost.** About six calls to Slurm every 150 s, while a pilot of several nodes waits for such a limit.
