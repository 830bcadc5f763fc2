# HANG-51: a page of the log aborted the monitor

**Found by** an independent test of guards and bad input, run by a model.

**Symptom.** After 14,000 reuses of a name, `GET /v1/log?volume=NAME` aborted each monitor that received it. After 4,200,
the second page always got 431.

**Cause.** The cursor held the id of every volume that had had the name. Beast throws for a header over 65,535 bytes,
and nothing caught that.

**Fix.** The cursor is one entry id, and a page with a `volume` filter finds the ids again from the later entries. An
exception in an operation or in a response header fails only its request, with 500.

**Cost.** Each such page reads the log from its end, at most 100,000 entries.

**Tests.** `test_log_cursor_does_not_grow_with_the_reuses_of_a_name`, `OversizedResponseHeaderFailsOnlyItsRequest`.
