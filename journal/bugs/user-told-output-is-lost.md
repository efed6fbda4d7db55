# A user with an older deployment.toml was told that the output is lost

Found by a model testing the operator's tools. After both sites got a second server, `fetch` and `logs` said "no site has a whole copy".
The manual says that users need no new file for that.

**Cause.** The client searched the servers in its own file, and took their "no" for everybody's.

**Fix.** It learns of added servers from the replies ([lists-of-servers.md](../lists-of-servers.md)). A moved server or a new site sends no reply
to learn from, so the client also takes the coordinator's list: with each upload's plan, and from `GetSites` once a read finds no copy in reach. A site
that the file lacks is dialled through the other sites' gateways. I first meant to add a request for the list, but older coordinators would not know it.

**Test.** `test_a_user_with_an_old_file_reads_by_the_coordinators_list` and its neighbours in `tests/store/test_server_lists.py`.
