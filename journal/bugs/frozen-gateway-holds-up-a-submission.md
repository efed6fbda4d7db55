# A submission waited for a frozen gateway to thaw

With one gateway frozen for 7 s, `rerun` waited for it in 13 of 20 tries. At `a94d4b0` it had in none of four, so it was taken for a regression.

**It was none.** `benchmarks/frozen_gateway.py` freezes each of six gateways in turn. `a94d4b0` and `6cf606c` both waited for the same two, and for no other. The first observation froze only the gateway
that the client happened to use, and connections are kept, so its tries were not independent.

**Cause.** A log of slow calls showed the leader's `MakeDurable` and `UpdateMirror`. Each took a kept connection to another site's store, and if that led through the frozen gateway, it waited for half a
lease. Channels and lanes had learnt to leave a hung gateway, and the stores' connections had not. `promptly` does not help: its second probe takes a new connection, and rightly finds the server alive.

**Fix.** `store/hung_gateways.py`. A server says twice a second that it is still working. A small call that hears nothing for a second, while the server answers a new connection, goes again. The caller's
idle connections to other sites go too: without that, a submission met two hung ones in turn and took 3.5 s. The longest of twelve now took 2.3 s, however long the gateway hangs.

**Limits.** The second try is not watched, so a wrong guess costs one repeat and never fails a call. Large uploads, and answers that hang half way, still wait for half a lease. Copies have `stragglers.py`.

**Test.** `tests/store/test_hung_gateway.py`.
