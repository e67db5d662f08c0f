# A store that had lost a table served FIRING by the default limit

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** A customer at 20% of errors, whose own limit was 50%, was FIRING with no incident until the table was put back.

**Cause.** A lost edit of the fleet made a rule UNCERTAIN, and a lost edit of a table only kept its pages from opening.

**Fix.** Both go by one test. Such a rule is UNCERTAIN with `store_behind`, and a key that is across the store's limit shows that as a partial finding.

**Test.** `a_store_that_has_lost_rows_is_uncertain_of_every_key_and_pages_for_none`. It and five other tests had asked for FIRING. They now ask for UNCERTAIN, and those that depend on the side ask for a partial finding that is across.
