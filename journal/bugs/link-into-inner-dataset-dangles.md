# A relative link into a dataset dangled after a fetch elsewhere

**Fixed.** Nothing was lost.

With a dataset at `data/era` in the input directory, a job runs `ln -s data/era/rain forcing`. In another directory, `fetch` made that link, but no output holds the dataset.

**Cause.** A link within the working directory comes back relative, even if the job made it with `$PWD`.

**Fix.** In a copy, a link that ends in a dataset which this machine has in the submitted directory gets that whole path (`client/fetching/view.py`). In the submitted directory it keeps its text.

**Test.** `test_links_into_one_inside_the_input_directory_lead_there_from_any_copy` in `tests/end_to_end/test_datasets.py`.
