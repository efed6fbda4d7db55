# You make a delivered file private after its job has completed, and the deployment's other users can still read it

**Fixed** by a refusal: see the end. `tests/store/test_delivered_files.py` covers it.

Kind: security
Rank: 3
Area: Delivery
Promise: `docs/security.md`, a user can read only data whose hash they know (A6)
Trigger: A job delivers only files that all may read, and completes. One of them then gets `chmod 600`, and still belongs to the deployment's account.
Expected: Other users can no longer read it.
Got: The ledger in `.towline-delivery` is still open to all and holds the file's digests, and a store server serves a piece to any user who has its digest.
Cause: The ledger's mode is decided once, when it is closed. [That fix](ledger-stops-a-copy-of-its-destination.md) lets a destination be copied as a whole.
Repeats: every time
Control: The ledger of a job that delivered the file as private is private.
Avoid: Make `.towline-delivery` private too, or the whole destination.
Made by: the fix for `ledger-stops-a-copy-of-its-destination`
Found by: a model that tried what the journal called left over

It was shown at unit level only. It shows only content that those users could read before.

**A failed try.** With every ledger at mode 600 the test passes, but no user under another account can then copy or archive a destination as a whole. That is
plain use, so it was taken out again.

By reading, serving only files that all may read would stop a job from reading its own private ones. A ledger whose digests let nobody read would mend it, and needs
a new format.

**Fix.** A server now refuses a piece if a ledger above it lists that hash for that path, and can be read by somebody who cannot read the file. The refusal names
the `chmod` that ends it. It has to refuse the owner too, since a node's read names no user. A job that takes readers from a file closes such ledgers itself. A read
of a file that all may read costs a look at each folder above it, and no ledger is opened.

Closing the ledger at the first such read was rejected, since that read may be the stranger's. Matching the hash alone, under any path, would refuse each private
file that shares a piece of zeros with a public one. So somebody who guesses the new path of a file that was moved into a private folder can still read it.
