# A key that had not been watched was SAFE after a cold start

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** A failing customer found room while the lone coordinator was down. The new process answered SAFE until `for` had passed again (`cold_start_calls_unwatched_key_safe`).

**The cause.** Only the last read lease said which keys were not watched, and a cold start has none.

**The fix.** A site's high-water mark says which rules name it for such keys, and is stored as soon as that changes. A leader with no read lease takes any key of those rules to have been unwatched.

**The test.** The story `a_key_that_finds_room_while_no_coordinator_runs_is_not_safe`.

**What it cost.** A field in the store, and a write when a flood begins or ends. After such a start, a watched key that has only just crossed is UNCERTAIN, and not pending, until it fires or is back.
