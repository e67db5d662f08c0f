# A renamed site lost the store's list of its sources

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** A replacement machine under a new name was SAFE although half of its servers were dead.

**Cause.** The store kept the lists by the site's name, and dropped those of names that were no members.

**Fix.** Each list is stored with its site's id, and goes by that. One of an earlier release is read by names, former ones included. A site's page also lists the edits that were made under its former names.

**Test.** `a_replacement_under_a_new_name_waits_for_the_dead_source_of_the_old_one` and `a_note_by_the_names_of_sites_is_read_although_one_has_been_renamed_since`.

**What failed.** The first fix gave the note another shape. A tester showed that a leader of a8ed07c0 took that for an empty one in the middle of an upgrade, so the note keeps its shape and only gains fields.
