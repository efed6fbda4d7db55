# The user compresses an earlier leg's delivered file under its own name, and the chain stops at the next leg

**Open.** `tests/known_issues/cases/compressed-history-stalls-later-legs/` shows it.

Kind: hang
Rank: 3
Area: Delivery
Promise: D5, BS15; `docs/delivery.md`, "the delivered copy is the only one, and is in your keeping"
Trigger: Leg 1 delivers `1990.nc`, and the stores drop it. The user replaces it with a compressed copy. No later leg reads or writes it.
Expected: The chain goes on, as when the file is moved away.
Got: Leg 2 is `paused` with "Something that the job has not delivered is in the way", though it has no content to deliver there. Leg 3 waits.
Cause: `Judge._pieces_if_from_here` in `store/server/delivery/judging.py` takes a dropped file as inherited only if its place is empty or has the same size.
Repeats: 2 of 2
Control: Passes if the compressed copy has another name.
Avoid: Move a delivered file out of the destination before you change it.
Made by: no fix
Found by: a model testing chains with delivery, branches and reruns
