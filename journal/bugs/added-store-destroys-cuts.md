# A store server that was added at one site made its cuts count as destroyed

Found by a model testing the operator's tools. After a second server was added at b and only b was restarted, as the manual says, a's store
called every cut of b's "destroyed". A job of one second ran 106 times. Every chunk was whole on the new server.

**Cause.** "Lost" meant that all the servers in the asker's own `deployment.toml` lack a chunk. Nothing compared the copies of that file.

**Fix.** [lists-of-servers.md](../lists-of-servers.md): each reply names its site's servers, so a learns of the new one and the cuts count. A
verdict also needs all lists to be the same.

**Test.** `tests/store/test_server_lists.py`.
