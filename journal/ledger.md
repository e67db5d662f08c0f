# A ledger for a million keys

**Designed, and not built. Nothing here has been measured.** The message types, their wire form and the resumable stream
are in fe3e65d7, with a page on the protocol, and not in the tree. The library compiles there. Its new tests have not been run, and nothing calls it.

## The problem

From about 100,000 long-tailed keys, the keyed path sends more bytes than push. A round costs by the keys that are held,
and a site that is slow to restate its stream loses it and starts again. The aim is an eighth of push's bytes.

## The design, and the options

| Choice | In place of | Why |
|---|---|---|
| A site holds one statement (Owes, Lends, Fires or Pushes) for each bucket: the first 26 bits of a key's 64-bit id | statements by key, with prefixes only in queries | Keys that share a prefix need no special case |
| A statement means the same whatever the leader asked for | modes that both ends must agree on | No directive can cause a wrong status, and a site can keep or retire its modes alone |
| Small debts have no id | a whole id with each | It saves 38 bits a debt |
| The prover settles open buckets itself, large sites first, and gives the kernel one round | open keys in the kernel | The kernel needs names, and should see only keys that are across or have an alert. It costs pushed keys up to two round trips |
| A site that is ahead of the round also replies with the sums of the ticks between | giving up the round | On a slow line no round would ever end |
| The leader adds up a changed bucket's cells over the sites of the round | running totals | A missing site keeps its stream, and is only left out of the sum |

**A wrong guess:** that debts need no id at all. An unnamed debt may belong to an unknown key of the same bucket, so a floor
that is lent for one key cannot cover it. Only the slack from `min_records` can. The leader therefore sets the largest debt that goes unnamed, and has
debtors lend once unnamed debts near the slack. Whether that still gains is the first thing to measure.

## What is left

1. Tilted, calm and firing margins in `zones`, with their slack.
2. The range coding of requests and frames, with short numbers and replies by position.
3. The site's half, over `GroupSums::changed_since`.
4. The ledger, its prover, names, last words for stand-ins, credit and the policy.
5. The switch, and the new sections in `Renumbering::apply_to_report` and in relaying. The pinned wire bytes change too.
6. Stories, simulator seeds, and the backtest against push.

Not designed: a way back to push in a storm, limits for single keys, the standbys' mirror, a secret that all coordinators share,
and floors for firing keys while a site is missing.
