# A site's libfabric inside a rank

## Choosing

A site's `network`, in `deployment.toml` or in a lab's trace, is `auto` (the default), `tcp`, or a provider. With `auto`, each proxy tries those for which its
node has a device, in the table's order. It takes the first that carries data between two processes.

| Command | Shows |
|---|---|
| `towline status ID`, and `network` of each incarnation in its JSON | What has carried most bytes between the job's nodes. For the first two seconds, what is planned |
| `towline sites` | What the site's newest pilot uses, and why |
| `towline doctor` | The same for its test pilot, with a warning if a provider has failed |

Two ranks begin on TCP, and change over once a packet of full size has passed each way. A rank has up to 128 such links.

| Fault | Effect |
|---|---|
| A node fails its check | Its ranks use TCP |
| A pair fails its check, as between two Slingshot allocations | That pair stays on TCP, and the job's history says so |
| The program is built with AddressSanitizer or ThreadSanitizer | Its ranks use TCP, and the history says so |
| The provider needs a file beyond the job's `ulimit -f` | The same |
| A rank was started by an earlier release | It stays on TCP |
| The provider crashes, hangs for 60 s, or delivers nothing for 10 s while both ranks run | The job restarts from its newest checkpoint, and uses up no retry. All pilots of that site then use TCP, but for those that are requested more than a day later |

Those times shrink with a `patience_s` below 30.

## Inside a rank

The rank runs libfabric as a *lower half*: a small program of the site's, with the site's own C library, inside the rank's process. Towline makes each of that
half's system calls for it, so it knows all of its descriptors and memory. None of them is in a checkpoint, in a forked child, or counted against
`--memory-per-rank`. Messages are copied, so an adapter never touches the program's memory.

At a cut the parked ranks go on polling until all that was sent is confirmed. If that takes over 20 s, the cut is given up and tried again. The endpoints stay open
for a job that runs on. `MPI_Finalize` waits for confirmations in the same way.

Each packet carries its epoch, and a secret that the receiver's proxy has drawn for this step of this incarnation. Any other packet is dropped. Packets are not encrypted.

Until `MPI_Finalize`, such a rank has one more thread, which polls when the program has made no MPI call for 10 ms.
