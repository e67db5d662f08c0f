# An upgrade changes `forget_after`, and pages a forgotten key

**Open.** A tester of pages found it, with the script `upgrade_changes_forget_after_and_pages_a_forgotten_key`. It came with 92d6f255, and half of it is fixed.

**How it showed.** With `for` near `forget_after`, lookups and `explain` were blind while releases were mixed. And a key that had paged and been forgotten paged again.

**Cause.** Such a rule [keeps its keys for longer](silent-key-is-forgotten-before-its-wait-ends.md). That changed its fingerprint, and an upgraded site replays its log with the longer memory.

**Fix.** The fingerprint is of `forget_after` as written, as in ff81bee6.

**Test.** `keeping_a_silent_key_for_its_wait_leaves_the_fingerprint_alone`.

**What is left.** A key that was forgotten shortly before the upgrade may page once more. Only the script shows it, since it takes both releases. The shorter memory would bring back a missed page, which is worse.
