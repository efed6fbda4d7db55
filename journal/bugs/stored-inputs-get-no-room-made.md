# A submission shares a large input with earlier jobs, and is refused although their older checkpoints would make its room

Found by a model that tested the stores. A submission lacked 72 MB, and also had 200 MB of forcing that both sites held.

**Cause.** The client weighed all its inputs, and said that it lacked 272 MB. Older checkpoints could not make so much room, so too few went.

**Fix.** The client asks each full site which of the chunks it has, and asks for room only for the rest. That claim also keeps them under the upload's hold.

**Test.** `tests/client/test_sending.py`.
