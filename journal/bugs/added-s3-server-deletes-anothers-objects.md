# A server is added for a site's bucket after an earlier server has left the list, and the two S3 servers delete each other's objects

**Fixed.** `tests/store/test_folder_owners.py::test_no_two_servers_share_a_folder_in_a_bucket_and_an_empty_path_finds_its_own` fails without the fix.

Kind: loss
Rank: 2
Area: Stores
Promise: `docs/storage.md`, "Add them at the end of the list ... No data has to move" and "A server that keeps its address may get another place in the list" (X16, J4, O12, AS4)
Trigger: A site moves to S3 as the manual says: a server with an `s3_url` is added, and the disk's server is then taken out. Later a second server with the same `s3_url` and an empty `path` is added at the end. Each step is a `towline apply` that exits 0. There is no fault.
Expected: The new server gets a prefix of its own, or is refused.
Got: Both use `PREFIX/store-a-1/`. The new one takes up the other's objects, and each drops what it takes for spare copies. With one site, within 15 s every completed job reads "every copy of its output has since been destroyed". With two sites, `sites` showed no repair for 40 s while that site's copies were gone, and the loss of the other site's disk then lost two outputs.
Cause: `_claim` in `store/server/daemon.py` keeps a renumbered server's old prefix, but gives a new server `s3_url/ITS_NAME`, which is that very prefix. Nothing compares the prefixes of a site's servers, and the bucket's `owner-` object names only the deployment. By reading, the same renumbering makes the manual's `aws s3 sync .../store-SITE-INDEX/` back up an empty prefix, and keeps a replacement with an empty `path` from finding its objects.
Repeats: 2 of 2 with one site, 1 of 1 with two.
Control: Passes if the added server has another `s3_url`.
Made by: the fixes of `s3-server-loses-data-with-its-place` and `apply-cannot-remove-first-server`
Found by: a model testing the operator's tools

**Fix.** The bucket now records who uses a folder. Each server signs its own with an empty object that has its name and its address, once a coordinator has shown that the folder is this deployment's.
A server with a new `path` reads the signatures of its site. It takes the folder that was last used at its address, or else the one of its name. It never takes one that is signed with the name or the address of another server in the list, and then makes up a folder of its own. So a replacement with an empty `path` also finds a renumbered server's objects. The backup steps now say where to read the folder's name.

**Options.** A refusal in `apply` would miss edits by hand, and servers whose `path` is on another host. Naming folders by address would break the backup steps for everyone, and each change of address. The address alone as a signature is not enough, since one edit may change it and add a server. The next free number as the other folder could be the name of a second server that is added by the same edit.

**Cost.** A server makes one more listing at each start, and a new one a listing for each folder of its site. A new server that shares an `s3_url` with another does not start while the bucket is out of reach.
