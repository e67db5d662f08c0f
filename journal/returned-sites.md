# A site that has been back for a lease speaks for itself

## The problem

A hole that had closed went on counting until it had left the window. For all that time its site kept its last word, and could explain a crossing. So a rule could be FIRING with every site in sight, and page nobody. The outside review of a8ed07c0 traced five bugs to that, which [one file](bugs/closed-hole-counts-for-a-window.md) lists.

A returned site's own records could already stand in for its word, but only for some statistics, and only with `min_records` of its own. That was written twice, with different conditions.

## The rule now

`Comeback::of` in `monitor/pages/comeback.rs` is the one place that says whether a site is back. One that is explains nothing, and its sums are stretched over its holes.

| Option | Result |
|---|---|
| Drop the word after a lease, with no exception | The review's trial. It mended all five bugs. But pages repeated, slow returns paged under `below`, and a surge became its own baseline |
| The same, with own sums standing for the word of a held page, and the word kept under `below` or a comparison while holes are over a tenth of a window | The review's second trial. A failing customer with few records resolved and paged again after a long outage |
| The same, and the word also counts for a page that was open as its site left, while the site's records say too little | Chosen |

**What "too little" is.** Two histories have no records of the key after a lease. In one, a count of errors had 240 in its window, and the site is well. In the other, a customer fails once in 30 s. The word tells them apart: 40 records were due in the first, and a third of one in the second. The bound is ten, at which a steady failure shows none once in 22,000 times. No records say nothing of a mean, so its word stands until some come or the hole has left the window, as it did before.

A site with `min_records` of its own speaks for itself, as before. So under the default of 1, one good record of a customer that fails half of the time can still end its page. Asking ten there too would hold every small customer's page for minutes after its site had returned well.

**A page may end by either value.** A distinct count does not grow with time as a sum does, so stretching it overstates it. The word that the page keeps is the better guess there.

## Wrong guesses

- I first let only the stretched value open a page. A tester found [two regressions](bugs/stretching-a-returned-site-misleads.md) in that within half an hour. The checker had copied the stretch, so it demanded both.
- A window with an offset can be nearly all hole long after its site is back, and a sliver of it must not be stretched. I first left a site out if it had under a lease, or half, of such a window. `a_true_surge_over_a_past_with_such_a_gap_pages` then lost its page, with 7 s of 20. The bound is now a lease, or a tenth.
- "Once every site is in sight, FIRING has a page" cannot hold word for word. A healthy site that missed half of the window makes the seen mean too high, and the status FIRING, and its restart must page nobody. What the checker demands is a page once the seen and the stretched value are both across.

## The score

These are fresh seeds from 88300000 with `--sources`: 400 of `--gaps`, 80 of `--rolling` and 80 of `--never-whole`, with 3,295 failures. The generator was patched to draw windows of 30 and 60 s, and a8ed07c0 played the same plans. The mend of those regressions came later, and was not scored. The new build had both this change and [the mirror's words](words-from-the-mirror.md).

| | False | Missed | Late | Repeated | Early | Stuck |
|---|--:|--:|--:|--:|--:|--:|
| a8ed07c0 | 34 | 73 | 47 | 24 | 37 | 64 |
| 97084c68 | 31 | 69 | 50 | 25 | 29 | 61 |

Of the 69 missed, 30 joined a page that was still open. **So the simulator shows hardly any gain in late and missed pages**, and one more repeat. On 120 other seeds of `--gaps`, false pages fell from 13 to 7 and nothing else moved.

I read eleven of the late and missed ones. Each was beside a site that was unseen or had been back for under a lease, or had joined an open page. The generator seldom leaves every site in sight for long. At least three were new, and came from a stored word that explained a crossing after every coordinator had restarted. One of those was needless, since a low total's word has all of its site's keys, and that has been mended since.

## What it costs

- A site's word is dropped after a lease if its holes are under a tenth of the shortest window. So a restart of seconds keeps no word under a window of minutes.
- Returned sites are in a list of their own, which a key that simply fires never reads. The others' doubling is measured only for a key that some site explains. It used to be measured for every pending key, with a look at each site that had a hole.
- Under a rule of counts, a key is stretched only if that could change its side. Its margins are concave, so one test for each sum shows that.
- **A sum that can be negative has no such bound**, since two sites may cancel. So under `mean(latency)`, each pending or recovering key still costs a look at every site with a hole, as it did before. A ledger that noted whether any site has stated a negative sum could skip those too.

None of this was timed.

The files that decide pages have grown from 3,517 lines to about 3,800. Nothing was moved elsewhere to hide that.
