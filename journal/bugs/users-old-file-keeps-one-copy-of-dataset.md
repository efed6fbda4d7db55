# A user's old file keeps one copy of a dataset

**Fixed.** A model testing the operator's tools found it. A user had got their home while the deployment had one site. After a second was added, their jobs were acknowledged with one copy of the dataset, and failed when it lost a file.

The client took the number of copies, the datasets and much else from the user's own `deployment.toml`, which the manual lets stay old. A home that was handed out now asks the coordinator for the present settings whenever it submits or puts files,
and its own file gives only addresses. That also covers whether the deployment is one machine, which decides whether software travels and whether keys are refused. The admin's own home has the file that was applied, and asks nothing.

Having the coordinator count every dataset again was the other way. It surveys twice, and mends only this one setting. Refusing an old file would break what works today after a site is added.

It costs such a user one more connection and about three small requests for each `submit`. With no coordinator, that user now hears of the outage before any mistake in their script.

Test: `tests/install/test_apply.py`, `test_a_users_old_file_decides_neither_a_nodes_size_nor_a_datasets_copies`. It shows that the coordinator's datasets count; the finder's case, which adds a site and removes a file, passes too.
