"""The job's state machine. Nothing outside this package changes a job's record.

`table.apply` changes a job by one of `events`, and `actions.actions` says what has to be done for a job as it stands.
Both look only at the record and the spec. What only the leader knows, such as timers and copies under way, reaches
them as events.
"""
