# plugin-misses-its-own-library

Found by a model testing real programs and travelling software. A plug-in got the site's library, or none, after another had searched the same folder.

**Cause.** The loader remembers a folder as missing, and a bundle's folders appear only when fetched.

**Fix.** At level 2 every need of a `dlopen` gets a link, also one that lies beside its user. [libraries-by-name.md](../libraries-by-name.md) has the options.

**Test.** `tests/end_to_end/test_libraries.py`.
