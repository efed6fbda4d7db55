# A user's old file sizes whole nodes

**Fixed.** A model testing the operator's tools found it. After the admin had corrected the size of a node, another user's whole-node chain ran its first leg on 2 ranks and its second on 4.

The first leg was sized by the user's file, and the next by the site's. The client now [asks the coordinator](users-old-file-keeps-one-copy-of-dataset.md). A later leg also keeps its caller's size if an edit has made nodes larger meanwhile, as it did if they had shrunk.
Always taking the caller's cores was a wrong first thought: with three cores to a task, a node of four holds only three, and a side job would have lost the fourth. So the caller's size is kept only if the present one would hold another of its tasks.

Test: `tests/install/test_apply.py`, `test_a_users_old_file_decides_neither_a_nodes_size_nor_a_datasets_copies`, and `tests/end_to_end/test_script_sizes.py`, `test_a_chain_keeps_the_size_of_its_whole_nodes_through_an_edit`.
