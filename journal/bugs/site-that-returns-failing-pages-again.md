# A site that returns still failing after more than a window can page again

**Fixed** for a shipper that finds its site within a second. Found by [the outside check](../outside-check-of-the-redesigns.md).

**How it shows.** A failing site is away for longer than the window, and holds its page. If the first cut after its return comes before its shipper's first batch, the page resolves. A second later it pages anew.

Each status is true at its cut, and [the documents](../../docs/guarantees.md#the-biases) advise a `keep_firing_for`. But an empty window does not show that the site is well, and a resolution may take a further lease, in which its records would have come.

**The fix.** A cut within a second of a holder's return cannot end its incident if that site's window is empty, or is filling with failures after a restart or a pause. To wait for every holder made SAFE 0.7 s late for one that had been cut off, since TCP had used up the time. A whole lease would be safer, but SAFE is due 3 s after the return, and a page must not be open under a SAFE.
The test is `a_holder_whose_first_failures_come_just_after_its_return_pages_nobody`.

**To see it.** `python3 checks/stories.py NEW_FOLDER --story holder_returns_failing --story failing_site_is_paused`
