# A partial finding can be a few tenths of a second late after sites return, or after a takeover

**Fixed.** Two of three causes were waits that keep a page from being false or early. A plain rule now skips the first if each missing site has a fresh [stand-in](../incidents.md).

Found by a sweep of the simulator.

**After sites return.** Most sites were missing, and all but one come back. Their links take up to 1.85 s to be made again, as an attempt to dial lasts a second. The leader then gives the last site
[1.2 s to follow](healing-links-page.md), and only then asks for a cut. That is over 3 s from the end of the fault, by 10 to 340 ms in seeds 950018092, 950033744 and 923000096.
The first and the last were traced. The plan is `partial-finding-waits-for-a-site-that-does-not-follow`.

A shorter wait would let the first sites page by themselves again. So the cut is now asked for one round trip before the wait ends, and judged as it does. That saves up to 0.2 s, which is less than the worst of those seeds lacked.

**After a takeover.** A site is missing, keys under `for = "1s"` cross, and the leader is lost before it has judged them. The next one finds them across at the last beat, but starts their wait only at the following beat,
and the finding is 70 ms late. By reading, that is because it dates the site's absence from its own start, and no wait may begin before that: the last leader may have had that site, and a whole value that was not across.
The plan is `new-leader-starts-a-partial-wait-a-beat-late`. A site's mark now stores since when it has been missing.

In 923000096 the two sites had different faults. The leader now waits only for a site that may share the fault of the one that has returned.

That seed and the second plan now pass under 300 timings.

**The first plan was wrongly blamed on the wait.** Its messages show none. Two holders returned just after a cut, and the next came a beat later. A held incident asks for a cut as a site returns,
but a plain rule's needs were found again only when its doubt changed, and a third site was still missing. They are now found at each return. That plan was late under 11 of 300 timings, and is now under none.
By arithmetic, the slowest dial and the wait still add up to 3.05 s, but no run has shown that.
