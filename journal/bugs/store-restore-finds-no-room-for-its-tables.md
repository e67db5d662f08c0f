# `store restore` stopped if its tables and the store's were over 100 together

**Fixed.** Found by a tester of the operator's tools, with the scene `many_tables`. It was never released.

**How it showed.** A backup had 60 tables, which had since been replaced by 60 others. The command stopped half-way, and every rule stayed `store_behind`.

**Cause.** It added all saved tables before it removed any. The old ones cannot go first, since the old rules read them.

**Fix.** A table that is refused at first is applied last, after the rules and the removals.

**Test.** `a_saved_folder_is_restored_although_its_tables_find_no_room_beside_those_of_the_store`.

**Cost.** Its rules are UNCERTAIN until then.
