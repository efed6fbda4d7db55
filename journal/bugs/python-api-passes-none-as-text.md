# `Job(env={"A": None})` gave the job the text "None", and `wait` raised TypeError for one of NumPy's integers

**Fixed.** A model testing the clients noted both. `test_a_variable_is_never_given_the_text_of_none` and `test_an_id_may_be_one_of_numpys_numbers` show them.

**Cause.** Each value of `env` went through `str`, and a lone id was told from a list by `isinstance(..., int)`.

**Fix.** `None` is refused with the variable's name, and any integral number is an id. Taking `None` for "unset" was rejected: it mostly comes from an `os.environ.get` that found nothing, and the job would run without the value in silence.

**Cost.** A job that meant that text, or never read the variable, [is refused too](none-in-env-is-refused.md).

**For users.** A variable that was `None` in Python reached the job as the text "None".
