# A wiped disk was not repaired after no agent had been heard for long

Noted by a model that read the code, and then shown by a test. A new leader heard no agent for `10 × patience_s`. It then copied all data to a third site for no reason, and never refilled a disk that was wiped.

**Cause.** Such a leader keeps back its collections, and reported each as failed. So every site came to count as one whose copies cannot be checked, and a repair leaves those out.

**Fix.** Only a collection that was sent to a site counts against it.

**Test.** `test_a_wiped_disk_is_repaired_however_long_...` in `tests/coordinator/test_withheld_orders.py`.
