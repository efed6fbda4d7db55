# `towline apply` hangs when three coordinators become four, and restarts sites in vain when they are reordered

**Fixed.** `test_coordinators_keep_their_places_and_get_no_more` shows it.

Kind: hang
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`, "Nothing stops until the whole change is known to be safe" (AS5)
Trigger: A fourth entry is added to `coordinators`, or the three change places.
Expected: The edit is applied, or refused before anything stops.
Got: With four, `apply` had not ended after 200 s. The new order failed, and was taken back.
Cause: By reading, a replica's identity and its etcd member's name are its place in the list. One that restarts with the new file is not admitted by those that have the old one, and `apply` waits for its vote. `Change.problems` in `admin/change.py` looked at neither the number nor the order.
Made by: not determined
Found by: a model testing the operator's tools

**Fix.** `apply` refuses a longer list, and any list in which a coordinator that keeps its site and `path` has another place. Making either work was not tried: the manual offers only one coordinator or three, and their order has no use.

**Cost.** Both are refused even while all daemons are down.

**A fault of the first form.** A model testing it saw that two coordinators with one site and `path`, on two hosts, made every `apply` a refusal. A coordinator that is where it was is no longer taken for its namesake. `test_two_coordinators_of_a_site_may_have_one_path_on_two_hosts` shows it.
