# One user replaced another's delivered file

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** Bob made a file equal to Ann's, took it with `--input-from`, changed it, and delivered to her folder. Her file then held his text.

**Cause.** A job with gathered inputs could replace whatever equalled one of them.

**Fix.** In a deployment with several users, and outside a `{user}` root, a ledger of the same user must list the file as its own, and no other user's
job may count it as delivered. A chain that began under 1d6c495b has no ledgers of its ended legs, so it is refused only if another user's ledger
lists the file. Still so: a user whose job counts another's file as delivered keeps that user's job from updating it until the file is moved.

**Test.** `test_among_several_users_an_heir_replaces_only_what_its_user_delivered` in `tests/store/test_delivery_seals.py`.
