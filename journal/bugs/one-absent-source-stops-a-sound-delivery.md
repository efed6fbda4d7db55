# While an earlier job's destination is out of reach, a job that has one of its files delivers none of its own to a sound destination

**Fixed.** `tests/store/test_delivery_sources.py` shows it.

Kind: broken promise
Rank: 3
Area: Delivery
Promise: `docs/delivery.md`, "A file appears, whole, once a checkpoint that holds it closed counts, or the output does" (D1, D2)
Trigger: A spin-up has delivered its files to west. A job with `--input-from`, or a branch, has one of them, never reads it, and delivers the same pattern to east. West's store is down, or west is lost for good.
Expected: Only the inherited file waits, as it does when it has been moved away.
Got: None of the job's own new files arrives while west is away. After the advised `cancel` the job is `completed` with an empty destination, and so is each later leg of its chain. `fetch --exclude` still gives the files.
Cause: `DeliveryRound._note_problem` in `store/server/delivery/round.py` ends the whole round for any `StoreError` but `moved`, also for one that concerns a single file in place at another site.
Repeats: 2 of 2, and once with a branch and a site that was cut off.
Control: With the inherited file removed instead, the new file arrives.
Made by: no fix; it shows under 1d6c495b too
Found by: a model checking a record of load under faults

**Fix.** Any failure to read content that lies in another plain file now counts against that file alone. The others are delivered, and the job's `reason` names the first that waits.

Each such read waits for `silence_s` before it fails, so noting the error alone would make a round with thousands of inherited files last for hours. A round therefore asks a site that was out of reach no second time.

**Cost.** If only one folder at that site hangs, its other inherited files may wait too. Each round waits once for the absent site.
