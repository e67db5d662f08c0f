# Pages opened and ended while the data stood still

**Fixed.** Found by the outside review of ff81bee6, with the script `still_data`.

**How it showed.** No true value changed. Under absences and takeovers, 3 to 24 of 378 open pages resolved in 100 s, and over 200 more opened.

**Cause.** The leader took what it did not know of an absent site for healthy.

**Fix.** It judges by a site's last sums, stores them, and holds a page where it has none. [The journal of that choice](../absent-sites.md) has the four runs since, the openings that they excuse, and what is left.

**Tests.** Those in `crates/protocol/tests/stories/absences.rs`.
`safezone-lab sim --still` draws random absences over still data, as the script does, and excuses nothing.
Of its first 200 seeds, 48 failed when it was written. About half of those had [a site on maintenance](restart-on-maintenance-resolves-and-pages-again.md),
and most others [an edit of the window during an absence](takeover-during-a-site-restart-pages-falsely.md). In seeds 6 and 85, a low total of negative records resolved beside an absent site.

**Cost.** That of [storing the sums](takeover-during-a-site-restart-pages-falsely.md).
