# `towline apply` exits 0 when a site's new store cannot use its bucket, and a deployment of two sites then takes no submission

**Fixed.** `test_apply_refuses_a_new_bucket_that_cannot_be_listed` shows it.

Kind: broken promise
Rank: 3
Area: Operators
Promise: `docs/adding-sites.md`, "It exits with 0 only once the coordinator answers, and has every site's agent and stores in reach", and "If one cannot start or join, all go back" (AS5)
Trigger: One of two sites gives its store a new `path` and an `s3_url` with a mistyped bucket. By reading, missing AWS keys in the site's login shell do the same.
Expected: The edit is refused or taken back.
Got: `apply` exits 0 with no warning. All stored data is down to one copy, and every submission is refused with `NoSuchBucket`. `sites` does show it. Correcting the name then fails too, since the `path` has recorded the wrong bucket, though that refusal names a remedy. Undoing the whole edit works.
Cause: `service.look` in `admin/service.py` takes `absent` from `StoreCheck.answer`, which asks only whether each server answers, and not whether it can list or write.
Repeats: 4 of 4
Control: Passes with the right name.
Made by: no fix
Found by: a model testing the operator's tools

**Fix.** Before anything stops, each site lists every bucket that is new to it, with the keys of the shell that will start its server. So the `path` never records a wrong name. A bucket that is in use is not checked, so its outage holds up no other edit.

**Limit.** Nothing is written, so keys that may list and not write pass. A server on another host or in a batch job may have keys and routes that the login node lacks. For such a one, only `NoSuchBucket` is refused.

**Cost.** One request for each new bucket, which must exist before the edit is applied.
