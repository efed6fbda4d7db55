# A put into a dataset failed the job

Fixed, and never released.

A dataset may lie in the input directory. A `put` there was acknowledged, and the job then failed as if it had changed the dataset itself.
A put is checked against the checkpoint's tree, which leaves datasets out, so the place looked free. The check now also knows the job's datasets, and refuses the put.
