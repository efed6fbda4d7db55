# A dead site's host name stops the sound sites

**Fixed.** A model testing the core found it, with a name server of its own. One of three sites went down together with its name servers, and within 45 s the other two answered no command.

Every connection looked its host up through the event loop, which runs two look-ups at once and cannot take one back. The retries towards the dead site added look-ups faster than they timed out, so those of sound names never had their turn.
The lab uses only numeric addresses, which is why no fault test met it.

Each name now has at most one look-up under way, on a thread of its own, and all callers share its answer. A numeric address needs no thread. A pool of threads was rejected, since a command would wait for its look-ups at its exit.
The finder also proposed keeping the last answer. Only [a slow one](one-dead-name-server-stops-service.md) is kept, since any other would send connections to a host that has been replaced.

Test: `tests/net/test_host_names.py`. The finder's case, with real daemons, passes.
