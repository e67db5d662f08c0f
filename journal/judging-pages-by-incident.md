# Judging pages incident by incident

## The problem

In compressed weeks with a site always down, a quarter of all incidents paged nobody, while thousands of simulated seeds passed. There were two reasons.
The checker only asked whether pages followed statuses, so any open page satisfied it. And no seed had a fleet that stayed incomplete from one failure to the next.

## What to judge by

| Option | Why, or why not |
|---|---|
| The true value over all sites | No design can know it while a site is cut off. It would call every held page stuck. Not built |
| The data at hand | That is the old product's own mistake: absence opens and closes pages. Not built |
| The product's presumed value, or a copy of its rules | A bug in it would pass. Not built |
| **Every fair guess** | In place of an absent site, try each set of sums that the ledger shows it had when a leader may last have heard it. A page is owed if all are across, and false if none is |

A site is at fault if its earlier sums would undo 60% of the failure, by each of three earlier ticks. Sites are clear if they have under 30% together, or 2% if a takeover may have lost their sums.
Between those, either answer passes. The kernel draws its own lines at 50% and 10%.

Guesses are dear, so they are made only where a page seems to be lacking, and the oldest tick of the wait is tried first.

## Does it catch anything?

On the kernel of `1a9b12ab`, a first version of the judge failed 8 of the first 200 seeds, where the old one passed all that it then drew. With `--never-whole` it failed 71 of 200:
31 had a missed page, 16 a late one, 18 a false one, and 13 one that resolved early. The first version of the incident machine failed 4 of 300.

Seven bugs in `scripts/planted-bugs.toml` each make one kind of wrong page: false, missed, late, swallowed, resolved early, stuck and repeated. Each is caught, in the words of its kind.

## Sweeps

Each row is the first result on those seeds, unless it says otherwise.

| Seeds | The product | Wrong | Only late | Broke an invariant |
|---|---|--:|--:|--:|
| 810000000, 2,000 | the first machine | 20 | 4 | none asserted |
| 811000000, 1,000 | with relapses and refusals mended | 0 | 1 | 204, by a wrong invariant |
| 811000000, 1,500 (the first 1,000 again) | `782d7528` | 2 | 2 | 0 |
| 812000000, 2,000 | `909b19a9` | 2 | 3 | 0 |
| **820000000, 20,000** | `53122973` | **34** | **16** | **6** |
| 830000000, 5,000 | with the two fixes below | 4 | 7 | 0 |
| 840000000, 4,000 | `ec56d95f` | 1 | 5 | 0 |
| 841000000, 2,500 | `3f4032cd`, with [the fixes of the rest](bugs/rare-wrong-pages.md) | 0 | 8 | 0 |
| 842000000, 2,000 | the first ledger | 1 | 6 | 0 |
| 844000000, 5,000 | `3e304170` | 2 | 5 | 0 |
| **850000000, 20,000** | `82e3832d` | **9** | **18** | 0 |

So the aim of 20,000 seeds with no wrong answer is **missed**. Of the first such sweep's 40 seeds that were wrong or broke an invariant, 14 passed once the checker's own mistakes below were mended (six of those were traced, and the product had moved on by a few commits), and 9 more with two fixes of the product:

- A site that returned from a pause had an empty window. That passed for a fall of the whole total, and scaled the other missing sites' last sums to nothing (4 seeds).
- A rule's incident ids were forgotten as its removal was sent to the store, while its last changes were still to come (5 seeds).

[The other 17](bugs/rare-wrong-pages.md) were open then.

## Where the judge was wrong

Each of these first called a right answer wrong. [The guarantees](../docs/guarantees.md) now list them.

- It wanted a page resolved once the value was back with a dark site's last sums. But a site at fault holds its page until it is seen.
- It counted `keep_firing_for` and `for` from the true value's turn, although a partial finding had since opened or ended the incident.
- It wanted last sums kept through a site's maintenance, during which the rule is judged without the site.
- It judged a failure elsewhere with the sums of the site that the first incident waits for.
- It took a hostile site for unheard, while a whole cut had it.
- Its search changed one site's guess at a time, and missed the guess in which two sites have nothing.
- A store that has forgotten an incident's end gives its id to the next.

Once it was too kind. Just after a crossing some fair guess is always back, so any second page passed as a new failure. A page may now replace another only if that one can have been waiting for a site.

Three old excuses went: the doubt after a blind spell, any resolution during edits in a row, and a key's resolution with no change.

## Invariants and the cost of work

The first invariant said that a watermark never goes back. It does, in one seed of five, and that is harmless, since the ticks are only judged again. What would be unsafe is one that is ahead, and that is asserted.
The invariant that an incident begins as open found the lost ids. Those about streams, the ledger and bounded work are not asserted.

Measured processor time cannot be replayed, so work is charged by amount: 120 µs for a message, 0.1 µs for a byte of it (assumed), and 12.5 µs for a stored change or state.
Two seeds in five multiply that by 4 or 16. Alone, on the old kernel, it failed none of the first 200 seeds, and made 3 of 724 changes late under loss, where none had been.
It also changed the dice of a test in which every unsynced write then survived a power loss, so that its planted bug lost nothing. That bug now always loses them.
