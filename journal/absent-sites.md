# What is not known of an absent site

On data that never changed, absences and takeovers resolved 24 of 378 open pages in 100 s, and opened 226 more. The incident machine took what it did not know for healthy.

## The choice

To hold a page for every site that goes dark would break promise 7 for bystanders. So the leader judges by a site's last sums wherever it has them, holds the page where it has none, and stores the sums so that this is rare.
With that, four such runs ended no page and opened none: with absences alone, and with takeovers, restarts or edits of the window. They excuse openings after a new window, and those of keys after a lone coordinator's restart.
The changes were measured only together.

## Input that no status counts

A site on maintenance is left out of a whole cut, and a refused record is in no true value. The status must follow such a cut, so either could open or end a page. Three ways were weighed.

| Option | Why not, or what it costs |
|---|---|
| Be UNCERTAIN wherever the two values differ | It is the least code, and keeps one page for each FIRING. But maintenance promises no UNCERTAIN, and a crossing over the acknowledged records is owed FIRING in 3 s. Not built |
| Fill refused gaps as unseen ones are | [It hid real crossings](bugs/ended-gap-of-a-shipper-hides-a-crossing.md) |
| Let the page part from the status | Chosen. No status changes. The store has one more field, and the checker no longer ties each FIRING to a page and each SAFE to none |

Only low totals, and comparisons with the past, are filled for refusals. Filling every formula withheld the page of a failing share in one of 200 dense seeds. Fewer records leave a mean as it is, and a site that refuses some is often the one that fails.
Of 200 seeds of `sim --still`, 48 had failed, about half for maintenance and half for an edit of the window.

## What is left

- Blame still decides where sums are known but may be old: for a site that was lost with the leader, one that refuses records, and one that stated only a floor. No share of blame is gone.
- [A key that only a dead site knew](bugs/customer-of-a-dead-site-never-pages.md) pages only if the leader had its name.
- A keyed total still counts the fall of a site that has since left. Its prover keeps no earlier sums for each site.
- Whether more records could take a low total across is tried with positive ones only. After new sums, a site whose records are negative holds no such page.
- Of the first 100 seeds of `sim --still`, two still fail. In 12, a calm key pages beside a site that had lent it no floor, as far as it was traced. In 39, a site is excused again while it is missing, which releases its page by design.
- In the plan `9400017-dense`, a holder returns with the sums that it left with, and its incident resumes where the checker wants a new page. In `9300036-never-whole`, a site that lost input holds a page until that has left the window, 10 s longer than the checker allows. Neither was mended.
- A group under `min_records`, or a forgotten key, still ends its page. The resolution says that there are no data, or that the key is no longer watched.
- Waits are not dated from the sites' logs, after a partial finding or after a time that nobody judged. That was not tried.
- A low total's page may now wait two minutes for refused records, and longer while an ended gap is in the window. That narrows its deadline, and `refused_input_delays_no_page` was loosened to match. A share or a difference that only a refusal or a stopped source takes across still pages.
