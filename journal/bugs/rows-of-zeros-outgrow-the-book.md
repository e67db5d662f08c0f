# Rows of zeros were outside the bound on the leader's book

**Fixed.** Seen in [a run of 800 real sites](leaving-sites-cost-by-every-name.md) with 100,000 customers, and traced by reading.

**How it showed.** The book grew by 17,000 statements a second, to 3.9 million when the run ended. No promise broke.

**Cause.** A pushed key that leaves a site's window keeps a row of zeros there for one or two hours, which saves sending its id again. The leader had asked for the key, so the row needed no credit.
Only that time bounded them, and one row for each key at each site. By calculation, that run would have neared 80 million rows, or 5.6 GB.

**Fix.** A key leaves a row behind only while its site holds no more buckets than it has credit. The credit falls as the book nears its 32 million statements, and rows that are already there run out as before.

**Test.** `rows_of_zeros_for_keys_that_have_left_stay_within_the_credit` counts 600 rows without the fix, under a credit of 100. The run at 800 sites was not made again, and would take half an hour to reach the bound.

**Cost.** Past the bound, a key that returns to a site costs its id again. Short of it nothing changes, so the book can still grow to about 2 GB.

**What was weighed.** Dropping each row after a few minutes would keep the book far smaller, at the price of more bytes in every fleet.
