# The simulator's checker passed runs in which clients got a wrong answer

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** Real processes served SAFE for a minute past an alert's deadline after a site restarted, and resolved a page after an edit, while sweeps
were clean. The plans `restart-puts-off-a-slow-alert`, `missing-site-puts-off-a-slow-alert`, `edit-resolves-on-an-older-cut`,
`retirement-resolves-on-an-older-cut` and `standby-restarts-without-the-store` show such runs, and all five passed.

| Cause | Fix | Test |
|---|---|---|
| Any fault of any site restarted the deadline of `for` | A wait that has begun outlasts a site's silence, if that is under a second or every finding is across | `a_silent_site_does_not_restart_the_deadline_of_a_wait` |
| So did any edit of the rule | The deadline runs on through an edit that leaves the sites, value, window, limit and bounds on keys alone. The alert may still wait for the edit to settle | `an_edit_does_not_restart_the_deadline_of_a_wait` |
| Each finding was judged at its own cut, however old | A finding that undoes another on an older cut is wrong | `a_recovery_on_a_cut_from_before_the_alert_is_wrong_though_it_is_true_there` |
| A standby that could not read the store as it started counted as having no vote | It counts as a vote | the plan `standby-restarts-without-the-store` |
| A report that was too large only cost its site the link | It fails the run, unless the site was told to lie | `an_honest_report_that_is_too_large_for_its_link_is_wrong` |
| Under loss, a run counted for at most ten changes | Each key's change counts | `keys_that_are_late_together_count_one_by_one` |

**What it cost.** Nothing in the product. Before the product was mended, all five plans failed, and so did 7 of seeds 0..1500, all for the order of cuts.
One run in which 1,000 keys are late together now fails a small sweep.
