# Getting a credential to a cloud worker

**Problem.** The first version packed the site's proxy credential into the instance's user data. A review pointed out that every
read-only role in an AWS account can read user data, and that a credential cannot be revoked.

| Option | Why not |
|---|---|
| Bake it into the image | The same leak, to whoever can use the image. |
| Parameter Store or S3, with an instance role | More IAM to set up, for a user who was promised no administrator. |
| A one-use token that the worker trades with the agent | A port on the agent that is open to callers with no certificate, and a reader of the user data can race for it. |
| The agent connects to the worker's private address (chosen) | Needs no state and no new right. A thief needs both the token and that address. |

Only the first version and the last were built. The cost is that a worker cannot join before a poll has shown its address, which is
normally long before it has booted.
