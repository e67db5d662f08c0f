# A new site was SAFE over records that its old seed file had not weighed

**Partly fixed.** Found by the outside review of ff81bee6 as a lead beside [the misread paths](new-site-reads-records-by-its-old-seed-file.md), and confirmed by a test on real processes.

**How it showed.** The fleet had gained a `weight_field`. A new site that reached no coordinator at its start took a record of the weight 900 by its old `--config`. It counted as one, and a limit of 100 was SAFE.

**Cause.** The log has each record's weight, and not the field that gave it. Only the fields' paths were compared with the fleet's.

**Fix.** If the fleet's `weight_field` is another than that of its newest records, the site counts its input so far as lost, before it reports anything.

**Tests.** `records_that_an_old_seed_has_weighed_otherwise_are_lost_input_for_one_window` and `a_new_site_that_reached_no_coordinator_is_not_safe_over_records_that_its_file_has_not_weighed`.

**Cost.** That site's rules say `lost_input` for a window, or until `sites accept-loss`.

**What is left.** The misweighed records stay in the sums, so they can page as a partial finding. A member that is cut off during such an edit counts them, as it does with a `path`.

**The lead's other settings.** A `default` is applied when records are summed and is not logged, so a seed's does no harm. Under a seed's looser `max_age`, a late record counts, as it does at a member before an edit.
