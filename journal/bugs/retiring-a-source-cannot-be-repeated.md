# Retiring a source could not be repeated, and left no trace

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** A repeat with the same `Idempotency-Key` got 404, or retired a source again that had returned and died. `GET /v1/edits` listed neither that nor `store confirm`.

**Cause.** The two calls did not go through the path that other edits take.

**Fix.** They do. The store's note of sources also remembers the last calls, since it is written before the edit is listed.

**Test.** `a_retirement_is_listed_among_the_edits_and_its_repeat_retires_nothing`.
