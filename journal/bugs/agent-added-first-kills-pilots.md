# An agent that is listed first loses all pilots

**Fixed.** A model testing the operator's tools found it. The admin listed a second agent before the old one, `apply` exited 0, and every pilot of the site was given up with its unsaved work.

The first agent of the list acts. The old one stood by and refused its pilots, which learn new addresses only from an agent that acts. A standby now gives the addresses of all agents before it refuses.

The first build sent the whole file, as an acting agent does. But in the middle of a rollout a standby's file may be the older one, and its answer may come last, which would have put a pilot back on old settings for good. So a standby only adds addresses to try.

Test: `tests/site/test_other_agents.py`. The finder's case, with `apply` and a batch queue, passes.
