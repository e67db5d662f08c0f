# A healthy key is paged for silence when its traffic moves to a full site

**Fixed.** A full site [keeps room](../gaps.md#the-reserve) for the keys that other sites have under a rule that silence fires. `a_key_whose_traffic_moves_to_a_full_site_is_paged_only_once_it_is_silent`
tells both stories below on real processes.

What follows was written while it was open.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** A burst of made-up keys filled a site's table. A customer's steady 100 records a second then moved to that site, and it was paged with "rate() = 0, below 10", as a partial finding with `too_many_groups`.

**Cause.** A site that has turned a key away is left out of that key's cut, so its records there count as none. A total over the other sites is a partial finding, and pages.

**What failed.** `Basis::lacks_records` was made to withhold such a total, as it does under `lacks_field`. That ended the false page, and lost the true one: a key that really fell silent beside the full site paged nobody.
The leader hears the same in both cases, since a site says which keys it has turned away, and not how many of their records. Anyone who can make up keys could then keep a silence from paging, so the change was undone.

**What a fix needs.** The site must report a bound on the records that it has turned away for a key within the window, which changes the wire format. Until then, set `max_groups` well above the number of true keys.

**Tests.** `a_key_whose_traffic_moves_to_a_full_site_is_not_paged_for_silence` is expected to fail. `a_key_that_a_full_site_once_turned_away_is_paged_for_silence` is the one that the attempt broke.
The two tell the leader the same story, so a fix must give the first the number of records that were turned away.
