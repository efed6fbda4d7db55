# Revoking one credential

**Problem.** Certificates never expire, so that a wrong clock cannot stop a deployment. Shutting out one user meant draining every site. A
revocation must reach daemons that are down, sites that allow only outbound connections, and pilots that started hours ago.

| Option | Verdict |
|---|---|
| Short-lived certificates | Ties the deployment to wall clocks, and to the authority's key being online. |
| A list in the control store, which daemons ask for | Gateways and stores never call the coordinator, and would fail open or closed while it is away. |
| A file that `export` copies | Needs a restart of everything, and misses pilots. |
| A signed, numbered list that each handshake passes on (chosen) | Needs no trust in who brings it and no new connection. It costs one integer while the lists agree. |

It is an X.509 CRL because etcd's peer port reads that, and nothing else. Handshakes alone are too rare on long connections, so the command
and the coordinators dial every daemon, and an agent hangs up on its proxies, which join again.

The first list a restored authority signs could bring an old credential back, since the highest number wins. So `revoke` first shakes hands
with the coordinators. [That was not enough](bugs/revoke-from-restored-home-does-nothing.md).

Still open to the holder: a daemon that has met nobody who knows, and a connection that etcd has already accepted.

# A pilot and a changed deployment

A proxy read `deployment.toml` once. That looked like a matter of time only, for which the manual gave a drain. It was worse: after a site was
added, a job that spanned to it from an old pilot could not look the site up, which counts as Towline's own error and fails the job the
third time. Retiring such pilots would have thrown away queue waits of hours at every site. The agent now sends its copy at each join, as
bytes, so that a setting which an older proxy does not know cannot break the connection.
