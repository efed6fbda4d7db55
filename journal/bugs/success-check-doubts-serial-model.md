# The success check doubts a model without MPI

Found in the cases that the tests lost when the check stopped comparing contents and dates. A model without MPI now fails if the job has read an old log with the text, or if an MPI tool follows it in the ranks' script. The failure names its cause and a remedy.

**Open.** Without `MPI_Init`, nothing says which process is the model, and each guess at it had let a copied log pass.

**Test.** `tests/known_issues/test_steps.py`.
