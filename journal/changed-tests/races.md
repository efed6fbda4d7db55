# Tests that raced the machine

| Test | What was wrong | Now |
|---|---|---|
| `test_jobs_end_as_their_programs_do_and_every_request_is_answered` | It asked that a job of 2 s have a checkpoint. On a busy machine the job once ended first, which breaks no promise. | The job goes on until a checkpoint has counted. Every assertion is as it was. |
