# A job stays with one processor vendor

**Problem.** `gfortran -Ofast` turns `1 / sqrt(x)` into `rsqrtps` and one Newton step. The architecture bounds that instruction's error
and leaves its bits to the vendor, as it does for `rcpps` and the x87's transcendental functions. A baseline of features knew no vendor,
so a move between Intel and AMD changed results in silence. This was read from the code and the manuals; no second vendor was at hand.

| Option | For | Against |
|---|---|---|
| Every job stays with the vendor of its first node | Simple; an ensemble uses all sites | The result depends on where a member first landed |
| Every job stays with the vendor that has most slots | Results depend on the deployment alone | Plain programs lose the other vendor's sites, which they had |
| Search the bytes for the opcodes | No dependency | `0F 52`, `0F 53` and `D9 FF` occur in displacements, so any large binary matches |
| **Decode the binaries; stay with the largest vendor unless they are seen to be clean** | Safe by default, and plain programs keep all sites | A decoder (`iced-x86`) at submission |

The rule is turned round: a job is free only if everything that it can run was read. A script, `dlopen`, `system`, a `CPUID`, glibc's
vector functions and its `long double` ones all count as unread. So a model that links HDF5 stays with one vendor although it may not
need to. `--vendors any` is for a user who knows better.

The vendor travels as one more entry in `cpu_flags`, so the proxies' existing check of the baseline refuses a wrong node too. A site
keeps a *set* of vendors apart from its common features, because a pool can have both, and an intersection would drop the vendor.

A job that the previous release had already started has a baseline without a vendor, and nothing recorded where it ran. It stays free.
