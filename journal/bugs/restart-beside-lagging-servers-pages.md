# A site whose servers had long lagged paged a low total as soon as it went missing

**Open.** A fix was undone.

**Found by** following up a run of `still_data leader,limit 304`, which shows the open part.

**How it showed.** A site had lacked 30% of its records for over `unseen_for`, and the total could spare those. It then stopped. A rule that fires `below` paged at once, although a restart must page nobody.

**Cause.** A site had one clock for its hole and its absence. That had run out, so the whole site was taken to have died when the hole began.

**The attempt.** In `69a7fc9c`, going missing began a new absence if the site's growing holes were only of a part of its records, and the checker dated it so too.
A tester read that a site which goes missing for a moment, once in each `unseen_for`, would then put off a low total's page for ever, and that the checker would no longer object. That was not run. A lost page is the worse fault, so the commit was reverted.
The next attempt should keep the hole's clock for the hole's part, and start a new one only for the part that the site still had.

**A second form.** A site whose nameless shipper has sent nothing since a restart has a hole of all its records. If it is missing two minutes after that restart, its last word is cut down as if its records had come evenly, and a total near its limit can page. A new clock would be wrong there: a site whose shippers die, and which follows them a minute later, would page a minute late. The word would have to keep the site's own sums apart from what filled its hole. It has no test.

**Test.** The plan `growing-hole-hastens-a-regions-death`, which is an expected failure.
