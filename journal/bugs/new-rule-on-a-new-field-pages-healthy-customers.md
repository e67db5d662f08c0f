# A new rule on a new field pages healthy customers

**Fixed.** Found by a tester of the core, with the script `new_rule_on_a_new_field_pages_healthy_customers`.

**How it showed.** Each of 50 customers fails exactly 2%. One edit added the field and `mean(bad) > 0.05` by customer. Then 13 to 18 of them paged, on as few as 6 records.

**Cause.** While most of the window lacks the field, only totals were guarded against too brief a part.

**Fix.** For the first two minutes, such a value must be further across than chance would take it, or stay across with the rest of its window at its best. The variance is guessed from the limit.

**What failed.** The second test alone held back a failure of thousands of records, and failed `the_next_incident_pages_although_every_site_has_a_gap_and_the_leader_is_replaced`.

**Test.** `a_new_rule_on_a_new_field_does_not_page_on_a_customers_first_records`.

**Cost.** A slight failure of a small key pages up to two minutes after such a rule is added.
