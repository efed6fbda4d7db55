# A relative link into a dataset dangles after a fetch elsewhere

Open. Nothing is lost.

With a dataset at `data/era` in the input directory, a job runs `ln -s data/era/rain forcing`. In another directory, `fetch` makes that link, but no output holds the dataset.

A link within the working directory comes back relative, even if the job made it with `$PWD`. One to the path of another site, outside that directory, works. A fix would treat all paths of a dataset as outside.

**Test.** `tests/known_issues/test_datasets.py`.
