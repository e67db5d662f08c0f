# One sheet of sums for a family of rules

**This is not in the product.** It was built on the branch `ledger`, showed no gain in the one fair comparison, and still has a false page. Its last commit is "Record what sheets measured, and why they are not merged".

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
| **Once a round, each site sends one sheet with the union of the sums, which no book keeps** | 1.3 | Built, and not merged. Streams, floors, books and the mirror stay as they are, so a rule can always go back to asking for itself |

Slow rules that count the same records by the same key are a *family*. Keys that two of them still have open after a round's first steps go on a *roster*, and a sheet has one row for each of those keys.
A site compares its sheet with each rule's own table, and each rule then reads its columns as if it had asked every site. Keys go back to floors once each rule's own statements prove them.

A statement means what it meant before. Sites therefore go on stating their debts for each rule, and that part of a storm's cost is not shared.

## What it measured

A backtest of the target's rules: 100 sites, 10,000 customers, of which 1,000 fail for 40 s, and 216 s in all. Both columns are one run of the same binary, built with the tests' profile, on busy cores.
On the left each rule has a `where` of its own that leaves out nothing, so that no two are a family.

| | Each rule by itself | Sheets |
|---|--:|--:|
| The coordinators' cores, over the whole run | 0.109 | 0.109 |
| Messages for each site and second | 1.341 | 1.474 |
| Bytes for each site and second | 792 | 883 |
| Alerts, and broken promises | 4,372 and 0 | 4,372 and 0 |

In an earlier run of that backtest, the keys that five of the rules had pushed at the storm's peak fell from 4,938 to 1,362. So the work did move, but at this size it became no less. The estimate above left out the debts and the first steps of each round, which may be why.

The outside review's benchmark of the leader was run twice at half size, and **both runs are void**, because compilers shared its cores. In the second they took about three quarters of the leader's.
The first counted 2.7 million statements in the storm, against 3.7 million at the start, but its leader gave way meanwhile. In both the slow rules had no status for long, 56 s and 165 s, and with no control under the same load it is not known whether sheets made that worse.

About 1,700 plans of the simulator had families, and most sent sheets. Of the nine that broke a promise, seven do so without sharing too. The other two break it only with sharing, under one timing each, and their cause was not found.

## What failed

- **A last word made of debts alone.** A site that a rule no longer directs states nothing about a key at which it is calm. When such a site was lost, the others' failures paged, though the whole fleet's value was not across. On the branch a last word has the rows of the last sheet.
- **The same after a takeover, which is still open.** The mirror has no sheets, so the store lists the roster's buckets, and a word from the mirror should then admit that it may lack their keys. That does not yet work where the store has no room for the site's word: 300 calm keys page within 45 s, where without sheets they wait for `unseen_for`. A story on the branch shows it.
- **A vector for each row, found by binary search.** In a profile of 63 s, finding rows took 4.7 s and writing last words 3 s. Sheets were made flat, with an index.
- **A message for each call for sheets.** The call was made to go with an order that is sent anyway, which hardly helped: 1.477 messages became 1.474.

## If it is taken up again

Measure first: the review's storm at full size on quiet cores, with and without sharing. Unless that gains much, prefer one ledger for the family. It alone also shares the debts and the codecs, and it keeps the mirror whole.
