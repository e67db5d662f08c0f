# A site on an empty disk pages for a total that fires `below`

**Fixed.** In [the incident machine](../incidents.md) the site's last sums stand in for the part of the window that it has lost. The tests are `a_site_on_a_new_disk_pages_nobody_while_its_traffic_is_steady` and the property `on_steady_traffic_no_short_absence_opens_closes_or_repeats_a_page`.

The rest of this page is from before that.

Found by a tester who tried [variants of the fixed bugs](../variants-of-the-fixed-bugs.md) on real processes.

**How it showed.** A rule had `rate()` with `below` and `by = ["site.name"]`. A site came back on an empty disk, and its traffic was as before. Its group was UNCERTAIN with `lost_input`, which is right.
But it also paged as a partial finding, until enough of its window had filled again. A total over the whole fleet does the same if the lost records take it under its limit.

**The cause.** The lost records count as none. `Basis::lacks_records` withholds such a finding under `lacks_field` and `short_log`, but not under `lost_input`.

**What was tried.** A change made it no finding if the cut has only that site. That ended the page, but a real drop at that site then paged nobody either, and the plan `401135` failed. So it was undone.
The leader gets the same sums in both cases, and they differ only in the records that are lost.
