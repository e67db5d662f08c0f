# One sheet of sums for a family of rules

## The problem

Each keyed rule has its own stream with every site, and its own book. The target's ten keyed rules have three windows and nearly the same sums, and nine are slow and judged at the same ticks.
In the outside review's benchmark of the leader, 5,000 failing keys cost 43 million statements where 11 million were needed, and 7 directives for each key and site. With three keyed rules in place of ten, the same storm took 0.57 of a core instead of all of it.

## Options

These costs are estimates on paper, in units of what one rule with one window pushes. The slow rules cost 7.7 such units before.

| Option | Cost | Outcome |
|---|--:|---|
| A rule takes a key's cut from a sibling whose sums cover its own | 5.1 | Not built. Few of the target's rules cover another |
| One rule's stream pushes the union of the sums, and relieves the others | 3.5 | Not built. A wide row still goes through the coder, the codec's copy and the book, and the mirror would have to know who was relieved |
| One ledger for the family, with floors on the least margin | 3.2 | Not built. It would also gain when calm, but it rewrites about 3,000 lines, and an edit of one rule restarts them all |
| Each rule asks for a key's sums once a round, and keeps nothing | 7.7 | Not built. It saves memory only |
| **Once a round, each site sends one sheet with the union of the sums, which no book keeps** | 1.3 | Built. Streams, floors, books and the mirror stay as they are, so a rule can always go back to asking for itself |

A statement means what it meant before. Sites therefore go on stating their debts for each rule, and that part of a storm's cost is not shared.

## What failed on the way

- **A last word made of debts alone.** A site that a rule no longer directs states nothing about a key at which it is calm. When such a site was lost, the others' failures paged, though the whole fleet's value was not across. A last word now has the rows of the last sheet.
- **The same after a takeover.** The mirror has no sheets. The store now lists the roster's buckets, in up to 128 KiB for each rule, and for those keys a site that was lost with the leader counts as having left no word. That can hold back a new page for such a key until `unseen_for` has passed.
- **A vector for each row, found by binary search.** In a profile of 63 s, finding rows took 4.7 s and writing last words 3 s. Sheets are now flat, with an index.
- **A message for each call for sheets.** In a backtest it raised the messages by a tenth, so the call now goes with an order that is sent anyway, if there is one.
