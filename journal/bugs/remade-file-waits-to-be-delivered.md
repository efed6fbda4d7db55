# A leg cannot deliver a name that an earlier leg has removed

Open. Nothing is lost, and the job's reason names the file.

The first leg delivers `hist.1`, and the second removes it, which leaves the delivered copy. The third makes `hist.1` with other content, and stays `paused` until the old one is moved away.

A job may replace only a file that it started with, and the third did not. The list of what the first leg delivered went when that leg completed, so nothing shows that the file is the chain's and not the user's.
A fix needs a list that lasts for the whole chain.
