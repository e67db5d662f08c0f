# A repeated edit was refused although it had been made

**Fixed.**

**Found by** the outside review of ff81bee6, with `repeated_edit_is_refused_though_it_was_made`.

**How it showed.** The repeat of a call with its `Idempotency-Key` got 400, "nothing changed", after another edit had made its file unsuitable.

**Cause.** The file was checked against the present rules before the key was looked up. A repeat that passed got counts and versions of the present, and not of its own edit.

**Fix.** The key is looked up first, for rules, tables and the fleet. The stored edit now has the first answer, under a new tag, and a repeat gets that.

**Test.** `a_repeated_edit_gets_its_first_answer_although_a_later_edit_would_refuse_it`.

**Cost.** Up to 8 KiB for each stored edit that had a key. The repeat of a longer answer, or of an earlier release's edit, gets only its version.
