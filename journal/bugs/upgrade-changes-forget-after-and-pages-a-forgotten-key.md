# An upgrade changes `forget_after`, and pages a forgotten key

**Fixed.** A tester of pages found it, with the script `upgrade_changes_forget_after_and_pages_a_forgotten_key`. It came with 92d6f255.

**How it showed.** With `for` near `forget_after`, lookups and `explain` were blind while releases were mixed. And a key that had paged and been forgotten paged again.

**Cause.** Such a rule [keeps its keys for longer](silent-key-is-forgotten-before-its-wait-ends.md). That changed its fingerprint, and an upgraded site replays its log with the longer memory.

**Fix.** The fingerprint is of `forget_after` as written, as in ff81bee6. A site also saves the last tick that the earlier release sealed. After a replay it forgets again the keys that this release had forgotten by then.

**Test.** `keeping_a_silent_key_for_its_wait_leaves_the_fingerprint_alone` and `a_key_that_the_last_release_has_forgotten_stays_forgotten_and_no_other_is`.

**Cost.** One more field in the site's state, and a pass over such a rule's keys at each start.
