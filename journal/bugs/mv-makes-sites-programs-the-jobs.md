# `mv FILE DIR/` gave the site's programs in `DIR` the job's libraries

Found by a model that tried to break the fix of [unpacked-program-gets-sites-libraries](unpacked-program-gets-sites-libraries.md), whose file has the design.

**Cause.** That fix noted any attempt to change a path below `TOWLINE_WRITABLE`, and `mv` first tries to rename onto `DIR` itself.

**Fix.** Such an attempt was no longer noted. The notes have since been deleted, and their test with them.
