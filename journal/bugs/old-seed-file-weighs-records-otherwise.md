# A new site was SAFE over records that its old seed file had not weighed

**Fixed.** Found by the outside review of ff81bee6 as a lead beside [the misread paths](new-site-reads-records-by-its-old-seed-file.md), and confirmed by a test on real processes.

**How it showed.** The fleet had gained a `weight_field`. A new site that reached no coordinator at its start took a record of the weight 900 by its old `--config`. It counted as one, and a limit of 100 was SAFE.

**Cause.** The log has each record's weight, and not the field that gave it. Only the fields' paths were compared with the fleet's.

**Fix.** If the fleet's `weight_field` is another than that of its newest records, the site counts its input so far as lost, before it reports anything.

**Tests.** `records_that_an_old_seed_has_weighed_otherwise_are_lost_input_for_one_window` and `a_new_site_that_reached_no_coordinator_is_not_safe_over_records_that_its_file_has_not_weighed`.

**Cost.** That site's rules say `lost_input` for a window, or until `sites accept-loss`.

**The misweighed records** at first stayed in the sums, so they could page as a partial finding. The weight now counts as a [misread field](new-site-reads-records-by-its-old-seed-file.md) that every rule reads, so those batches count for none.
That holds too for a member that was cut off during such an edit. `records_that_a_member_has_weighed_by_a_missed_edit_leave_its_checkpoint_and_its_keys` had a count of 1,802 where 2 is right.
It is still a loss, and not `lacks_field` as for a path, so that the site's last word fills the window. As for a path, the site gives up the older sums of its long windows too.

**The lead's other settings.** A `default` is applied when records are summed and is not logged, so a seed's does no harm. Under a seed's looser `max_age`, a late record counts, as it does at a member before an edit.
