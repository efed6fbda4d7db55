# Changed tests of a node's reads and writes

The changes are those of `few-streams.md`, `node-to-node.md` and `reading-ahead.md`. The model that made them wrote this list, for a second reader.

| Test | Change | Reason |
|---|---|---|
| `store/conftest.py` | No late write is repeated, except in `test_streams.py` | A repeat may store a chunk twice, by design, and these tests count files and bytes on a machine that may be busy. Writes past a hung server are still made. |
| `store/test_copies.py`, what the site has is not stored again | The question waits for its answer | A server that is silent for two seconds is now passed over, and the chunk is written again. The assertion is the same. |
| `store/test_server_lists.py`, two tests | They write an upload in place of a cut | They need chunks on both servers, and a small cut now goes to one. The assertions are the same. |
| `store/test_copied_packs.py`, messages that wait share requests and files | It checks that one request makes one file | Requests are now sized by the server's pace. `test_streams.py` checks on a stopped clock that waiting messages share them. |
| `store/test_carrying.py`, a node asks no server for bytes | `locate` in place of `at_own_site` | Renamed. |
| `pilot/test_prefetch.py`, a move whatever became of the guess | The next node has an early launch, which may come late, and the test also waits until it holds the chunks | Reading ahead now belongs to the early launch. Stricter. |
| `pilot/test_prefetch.py`, a chunk is given up when used | Replaced by a test of 1,500 chunks, with and without room for all | It asserts the same, and that each chunk is read once. |
