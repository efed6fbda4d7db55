# A file that a static tool had read was dropped

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** A statically linked tool read a file that the job had written. The stores dropped it, and the job failed once the user had archived
the copy.

**Cause.** Only the library noted reads, and a static program does not load it.

**Fix.** The proxy, which already judges each such read, now notes it as the library would. The tester also saw once that a `touch` after a read makes
a file droppable again. That is unchanged.

**Test.** `test_what_a_static_program_has_read_back_stays_in_the_stores` in `tests/end_to_end/test_delivery.py`.
