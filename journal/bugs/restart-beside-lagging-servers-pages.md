# A site whose servers had long lagged paged a low total as soon as it went missing

**Fixed** for a site that still got some of its records. **Open** for one that got none.

**Found by** following up a run of `still_data leader,limit 304`, which shows the open part.

**How it showed.** A site had lacked 30% of its records for over `unseen_for`, and the total could spare those. It then stopped. A rule that fires `below` paged at once, although a restart must page nobody.

**Cause.** A site had one clock for its hole and its absence. That had run out, so the whole site was taken to have died when the hole began.

**Fix.** If its growing holes were only of a part of its records, going missing begins a new absence. The checker dates it so too, and now refuses the early page.

**Cost.** After such a site returns, its last word fills the old hole for `unseen_for` again.

**What is left.** A site whose nameless shipper has sent nothing since a restart has a hole of all its records. If it is missing two minutes after that restart, its last word is cut down as if its records had come evenly, and a total near its limit can page. A new clock would be wrong there: a site whose shippers die, and which follows them a minute later, would page a minute late. The word would have to keep the site's own sums apart from what filled its hole. It has no test.

**Test.** `a_site_whose_servers_have_long_lagged_has_all_of_unseen_for_once_it_goes_missing`, and the plan `growing-hole-hastens-a-regions-death`, which has lost its mark.
