"""Copies from other sites. One server deals out all of a site's, and every server fetches what it is dealt.

| Module | Runs at | Its job |
|---|---|---|
| `forwarding` | each server of the source | Offers a cut's chunks as they are written |
| `puller` | the dealing server | Takes offers and pulls, finds the holders, and makes the calls |
| `dealer`, `wants`, `loads` | the dealing server | Decide who fetches what, with no I/O |
| `fetcher`, `carriers` | each server of the target | Fetch, store and read back |
| `read_through` | each server of the target | Fetches a chunk that a reader needs and no copy has brought |

None of this makes a copy count. `roots.py` does, by asking the servers themselves afterwards.
"""
