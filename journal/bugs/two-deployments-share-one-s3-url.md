# Two deployments with one `s3_url` collected each other's data

Found by a model reading the code behind [a foreign store](foreign-store-replaces-records.md). Each server adopts what it finds under its
prefix, and deletes what its own coordinator does not name.

**Cause.** The prefix has only the site's name and the server's index. The records' id was kept in the index, which the two do not share.

**Fix.** The first server to learn an id writes an empty object of that name, and a server that lists another's is refused as foreign. A
name is read from a listing, which an error page cannot fake. Guarding only collection would not do: the owner would collect what the other
went on writing.

**Test.** `test_a_second_deployment_with_the_same_url_...` in `tests/store/test_s3.py`.
