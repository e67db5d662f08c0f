# A site that returns still failing after more than a window can page again

**Open.** Found by [the outside check](outside-check-of-the-redesigns.md) at `a3951bd1`. No fix has been tried.

**How it shows.** A failing site is away for longer than the window, and holds its page. If the first cut after its return comes before its shipper's first batch, the page resolves. A second later it pages anew.

Each status is true at its cut, and [the documents](../docs/internals/incidents.md#what-cannot-be-known) advise a `keep_firing_for`. But an empty window does not show that the site is well, and a resolution may take a further lease, in which its records would have come.

**To see it.** `python3 checks/stories.py NEW_FOLDER --story holder_returns_failing --story failing_site_is_paused`
