# A leg is fetched before the upgrade and the next one after it, and each file that both wrote is kept twice, as "a file of yours"

**Open.** `tests/known_issues/cases/fetch-after-upgrade-sets-legs-files-aside/` shows it.

Kind: broken promise
Rank: 3
Area: Upgrade
Promise: UP5: nothing else needs a step. A fetch keeps as `NAME.yours` only what the user has changed.
Trigger: `fetch 1 results` under `1d6c495b`, the upgrade, and `fetch 2 results`, where job 1 has submitted job 2.
Expected: The second leg's restart file replaces the first one's, as under either release alone.
Got: "a file of yours was in the way of the job's", and `restart.yours`. Nothing is lost, but it takes the room twice.
Cause: `Descent.includes` in `client/fetching/record.py` needs `Written.deployment`, which the release did not record, and `Tree.had`, which inputs that it gathered lack.
Repeats: 3 of 3
Control: Both fetches are this release's, and nothing is set aside.
Avoid: Remove the `.yours` files.
Made by: the fix of `fetch-replaces-another-arrays-results`
Found by: a model testing upgrades and restores
