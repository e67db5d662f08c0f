# A ledger for a million keys

**Built, and the only keyed path since 070a998a.** The last commit with the streams of names is da35922e, where `Bounds::ledger` selects either.

## The problem

From about 100,000 long-tailed keys, the old path sent more bytes than push. A round cost by the keys that were held,
and a site that was slow to restate its stream lost it and started again. The aim is an eighth of push's bytes.

## The design, and the options

| Choice | In place of | Why |
|---|---|---|
| A site holds one statement (Owes, Lends, Fires or Pushes) for each bucket: the first 26 bits of a key's 64-bit id | statements by key, with prefixes only in queries | Keys that share a prefix need no special case |
| A statement means the same whatever the leader asked for | modes that both ends must agree on | No directive can cause a wrong status, and a site can keep or retire its modes alone |
| The prover settles open buckets itself, large sites first, and gives the kernel one round | open keys in the kernel | The kernel needs names, and should see only keys that are across or have an alert. It costs pushed keys up to two round trips |
| A site that is ahead of the round also replies with the sums of the ticks between | giving up the round | On a slow line no round would ever end |
| The leader adds up a changed bucket's cells over the sites of the round | running totals | A missing site keeps its stream, and is only left out of the sum. It cost too much, and [was replaced](leaders-cost.md) |
| One budget of statements, from which sites have credit | nine bounds, with owners and ages | The site knows which of its keys are old or heavy, and the leader refuses nothing |

## The switch

The backtest at 10,000 keys, in messages and bytes for each site and second, just before the switch:

| Rule and fleet | Streams of names | Ledger |
|---|--:|--:|
| `for = "1m"`, 100 sites | 0.196; 83 | 0.201; 55 |
| The same, sparse | 0.205; 47 | 0.239; 40 |
| No `for`, 60 sites | 0.793; 192 | 0.868; 186 |
| The same, sparse | 0.764; 138 | 0.886; 134 |

So bytes fell, and messages rose by 3 to 17%. The first 400 seeds of the simulator on the ledger gave no wrong answer, and 3 late ones.

[The ledger's traffic](ledger-traffic.md) has the figures at size. Near the end, 2,000 fresh seeds under the shipped policy gave one wrong page, of a plain rule (6301374).
1,000 under `random` gave none, and 500 under `none` gave one recovery that was 0.2 s overdue, whose cause is in the next table.

## What went wrong

| Guess | What happened | Now |
|---|---|---|
| A probe can repeat the last 1,000 bytes | Probes go on three routes. With 24 sites on 1.2 Mbit/s the line was full for 37 s, and leaders took over from each other | It repeats only a chunk of up to 256 bytes. With a first window of one packet, and a budget for copies, the collapse was gone |
| Every order can slide a site's window on | Probes then let every site send at once, past the line's pacing | A site with a backlog waits for its turn |
| A site can send the first packet of a long first update | Two rules and two candidates made that 134 kB, ahead of the plain rules' first cuts | It only announces it. No plain rule's site was then missing in those plans |
| A gap means a lost chunk | On a slow line a new leader got 1.6 to 1.8 copies of each stream | One byte goes ahead of a long chunk, and shows that the link works. Copies fell to 1.1 |
| The sums that a site adds for earlier ticks can bring their own window | That window lacks the keys that are out of credit, and one was served as SAFE (`--policy random`, seed 1460) | The statements' list stays |
| Sites need not push a storm unasked | At 800 sites with 1% loss, 2,000 keys fired after 3.4 to 4.1 s | They do again, on top of their windows |
| Two limits on asking again are harmless | After a long cut they multiplied to 2.8 s, and a site that had returned went missing again (`--policy none`, seed 6200303) | Bytes that have long stood still are asked for every 700 ms |
| Small debts can go without an id | That saved 34 bytes for each site and second, and cost 52 in orders | Only a bucket with two debtors has an unnamed debt. 070a998a has the option |

## What it costs

- An id does not compress, as regular names did. A thousand debts take 7 kB. So [a takeover on a narrow line](bugs/state-outgrows-the-line.md) is later than it was, in four saved plans by up to 3 s.
- A storm at every site takes one round trip, for its names, where it took none.

## Not built

The standbys' mirror of the book, which would make a takeover cheap. Asking a full site about a calm key, in place of its list of hashes.
