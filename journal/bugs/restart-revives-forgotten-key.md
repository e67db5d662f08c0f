# A restart brings back a key that had been forgotten

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** An edit raised `forget_after` after a key had been forgotten. The site restarted, and the key paged again (`restart_revives_forgotten_key`).

**Cause.** The log shows an edit only by its first batch. A start dated it just after the last batch before it, if there was no later one, and otherwise at that first batch. The first is too early, and revives a key. The second is too late, and forgets one.

**Fix.** `state` has the ticks of the last 64 edits, and a start repeats each edit at its own. If several came with no batch and no checkpoint between them, the last one's rules get the first one's tick.

**Test.** `a_restart_repeats_an_edit_at_its_own_tick`, which has both mistakes.

**Cost.** One more write of `state` for each edit.
