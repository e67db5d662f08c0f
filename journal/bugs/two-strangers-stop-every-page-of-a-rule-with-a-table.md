# Two sites of another fleet stopped the pages of rules with tables

**Fixed.**

**Found by** a tester of the fixes, with `two_strangers_stop_every_page_of_a_rule_with_a_table`. It was never released.

**How it showed.** Two sites of a staging fleet dialled a healthy one for 5 s. Its store then counted as behind, and a key over its row's limit paged nobody.

**Cause.** [A fix](restore-is-safe-over-sites-that-were-replaced.md) believed any two strangers, and nothing ties an edition to a fleet.

**Fix.** All strangers together are one witness, so a member must always speak against the store too. One member cannot be both witnesses.

**Test.** `strangers_show_that_the_store_has_lost_them_only_beside_a_member_that_was_retired`.

**Cost.** If all sites were replaced, the restore is noticed only while a retired one remembers being turned away.
