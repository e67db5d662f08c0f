# With `forget_after = "0s"`, a silent key fired for ever

**Fixed.**

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A customer fell silent under `count()` with `below` and `forget_after = "0s"`. It paged, and never resolved. With `"100ms"` it resolved as its last record left the window.

**The cause.** Sites and the leader take a `forget_after` of no ticks to mean that the rule cannot fire on silence. So nobody said that the key was forgotten, and the leader went on judging its empty window.

**The fix.** Such a rule remembers a key for at least one tick.

**The test.** `a_silent_key_is_remembered_only_if_silence_can_fire`.

**What it cost.** A rule with that setting counts as redefined at the upgrade, and is filled again from the log.

**Attacked.** On real processes and in `rules test`, a key fired while it had too few records, and resolved as the last one left the window.
