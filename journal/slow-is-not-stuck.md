# Slow is not stuck

The coordinator asks a store to make a root durable, and hears nothing until that has worked or failed. After one failure it called the copy
stuck until it had finished. Every limit on a cut, an output, a cancel and a submission ran on that.

| Option | Why not, or why |
|---|---|
| A retry that has lasted a few seconds is well again | A hung server looks well at each try, so no limit would ever run out. |
| Watch the site's stored bytes | On a busy site they always grow. |
| Give no verdict during a try, and count its time if it fails | Safe, and needs no help from the stores. But the second of two blips in a long copy would give the verdict at once. |
| Have each server say when it last stored data for each root | Exact. But a retry that only hashes, or waits for its turn on the link, stores nothing. |
| **The last two together** | Chosen. |

`Usage.arrivals` lists the roots and holds with new data in the last lease, and comes with the usual probe. Data that arrives starts the
stopwatch again. A retry that has met no error for a lease is not given up while it lasts, as a first try never was. So a limit can be overrun
by the length of one try. A store of an older release reports nothing, and gets only that second rule.

The same report tells whether a lead that stores an output is getting on. A write counts only if the server's size changed, so a lead that
sends the same chunks again and again makes no progress.

## The stopwatch

`Stopwatch` in `state/context.py` adds steady time only while its state is seen to hold, and at most a lease for each look. So no limit
counts a wall clock's step, another cause's time, or a leader that stood still. A new leader starts each wait again.
