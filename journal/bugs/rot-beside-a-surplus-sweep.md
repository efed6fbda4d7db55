# A breach in the simulation, where rot meets a sweep

`python -m tests.simulation --replay 44 --ensembles --events 2` ends with "a collected data of 2". The deployment has one site, and job 2 is no branch.

The site's storage rots at 69.194 s, and 37 ms later a server deletes the site's last whole copy of one chunk.

**The likely cause, not proved.** A census finds a chunk whole on two servers, and marks one copy as surplus. Rot then destroys the copy that is to stay, before the sweep drops the other.
The outcome would be the same if the rot came 38 ms later, since a site promises one copy. So this would be the checker blaming the sweep for the fault's damage.

**Open.** The check is unchanged, because a trace of that chunk's two copies has not yet shown that order.
