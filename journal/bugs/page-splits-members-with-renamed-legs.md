# Members with renamed legs read as ended, and their plots as ensembles

**Fixed.** A model testing the web page found it. If each leg submitted a plot and a next leg of another name, or two later legs, the array read "3 completed, has ended" while all ran.

**Cause.** No next leg could be told until it had submitted one itself. Jobs of one user and one instant were taken for an array, and the coordinator makes many members' plots in one commit.

**Fix.** [Legs are told at the call](../chain-places.md), and a job's status names its submission.

**Tests.** `test_legs_under_new_names_beside_plots_make_one_row_and_one_ensemble` and the one after it, in `tests/coordinator/test_chain_places.py`.
