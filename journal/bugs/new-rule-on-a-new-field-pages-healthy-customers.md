# A new rule on a new field pages healthy customers

**Open.** Found by a tester of the core, with the script `new_rule_on_a_new_field_pages_healthy_customers`.

**How it shows.** Each of 50 customers fails exactly 2%. One edit adds the field and `mean(bad) > 0.05` by customer. Then 13 to 18 of them page, on as few as 6 records, and all resolve within 20 s. None does if the field was declared 25 s earlier.

**Cause, by reading.** While most of the window lacks the field, `stretch_young` in `monitor/presumed.rs` guards only totals against too brief a part. A mean is judged on the few records that have it.

No fix has been tried yet. `a_new_rule_on_a_new_field_does_not_page_on_a_customers_first_records` shows it, and is expected to fail.
