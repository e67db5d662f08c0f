# Every failing seed, by cause

**The problem.** At 5c04668, between 97 and 154 of 50,000 fresh seeds gave a wrong answer, depending on the policy. Few had been read, and they were counted by the promise
that they broke. That says little about the cause: the largest class of `NeverSafeWhileBlind` had nothing to do with blindness.

**The method.** Shrink every seed, which takes 5 to 60 s and usually leaves one to three faults. Group the plans by their faults, and ask of each group which rule is missing.
Most mended groups keep a plan in [`crates/lab/plans`](../crates/lab/plans), named `SEED-shrunk.toml`. Then sweep fresh seeds again, since each class hides rarer ones.

## The first census

Seeds 30000000..30020000 at 1fcd747, with no advice. All but those with a full line were shrunk.

| Cause | Seeds |
|---|--:|
| A duplicate or a copy of a site's disk | 31 |
| A silent key was forgotten when its site restarted | 3 |
| A full line into a coordinator | 2 |
| A poll's reason misled the checker | 2 |
| Seven causes with one seed each | 7 |
| **With a wrong answer** | **45** |

## What was missing in the product

| What happened | Seed | The rule that was missing |
|---|---|---|
| A silent key's page resolved when its site restarted | 30015830 | Only a stream that can speak for a key may forget it |
| `for` ended early after a blind spell, or under random advice | 30008334, 30202194 | A wait skips no judged tick, whatever else is cut meanwhile |
| A rule by region went on firing after its last group had stopped | 31001247 | A rule with no keys has nothing to wait for before it says so |
| A key's wait began too late after a failover | 40006076 | A new leader looks back as far as the last one could serve: 3 s |
| A key's wait began too late after a relabel and a failover | 30004877 | A change of labels touches only the regions that it moves a site between |
| A blind rule was SAFE for a moment after an edit, or a new site | 30010044, 30014316, 31101026 | What a site cannot count travels with its sums, and outlives a change of rules or fleet |
| The same, as records without a key moved between sites | 30004638 | Two reports of one beat come in either order, so blindness ends a second after the last one |
| A rule was SAFE 18 s after a site was last heard | 31703909 | No status stands through a move of sites while the leader has yet to hear some |
| A group of a removed rule went on firing | 40029337 | A change can be stored one commit after its rule's end |
| A key that a site had turned away was cut with no records | 31710895 | No other caveat may hide a full table |
| A cut covered half of its window | 30007781 | A fill serves only a window that it reaches back to. The daemon narrows each fill to the rules that wait, which spared it |
| A failover in a flood left old customers unwatched | 31101649, 31113850 | See below |

[The kernel's page](one-kernel.md) has more on those that were its own.

## Old customers and a new leader

Under the shipped policy this was the largest class but for full lines: 11 of 15,000 seeds. A site numbered new keys by name, the leader refused the highest numbers, and so `junk-…` took the room
of `regular-…`. It was a documented limit, but an attacker who can flood can also wait for the next failover or edit.

| Option | |
|---|---|
| Tell each site how many keys it may name | Exact, but a new field in every order, and the allowance changes as other sites are flooded |
| Number all keys by age | Names that are sorted share most of their bytes, and this gives that up in every healthy fleet |
| **Number the oldest `room` keys first, each part by name** | Nothing changes while the keys fit. A stream that starts numbers its keys afresh |

A slot in the site's table was a poor measure of age, since slots are reused, so the table now keeps each key's arrival. A key that was refused while it only lent is named again once it fails.
`customers-sparse-bad-day` with seed 41 costs the same messages and bytes as at 1fcd747. No scenario with more keys at one site than the leader has room for was measured.

## Where the checker was wrong

About a third of the causes were the checker's or the simulated world's. Those marked *wider* excuse something that was not excused before, and [guarantees.md](../docs/guarantees.md) lists them.

| It asked for | Seed |
|---|---|
| An alert from a count of nothing, while the group's last site was leaving | 30100148 |
| A recovery that it had read from a poll's present reason, and not from the change's own | 30010878 |
| A key's seniority at a site that had lost its disk, or its keys from a site that had retired | 30004485, 31113288 |
| A silent key that the rule had already forgotten, or that a site which was away had never been asked to count | 31501695, 40144568 |
| A lease that began before a report which a coordinator did get | 5562, 5183011 |
| A window that began years after its input was lost | 33006442 |
| *Wider:* keys whose names do not fit one report, and silent ones for `forget_after` after a flood | 30004961, 30002405 |
| *Wider:* SAFE while a key that had stopped firing in a blind spell was pending again | 30005639 |
| *Wider:* a wait that no fault may break, for a key that had just found room | 31008033, 31302660 |
| *Wider:* a wait's end that the store and every coordinator had forgotten | 30003702, 40023544 |

## Wrong guesses

- **That `NeverSafeWhileBlind` meant blindness.** All but one of its seeds in the first census were a duplicate on an empty disk, which the checker took for a cut of no site.
- **That a key which is SAFE while it waits anew was only the checker's ignorance of the bound in bytes.** It was that too, but the key should be UNCERTAIN, and now is.
- **That a wrong partial finding after a lost disk was only the checker's.** Mending the checker hid seed 30004485. The same cause came back as 31710895: lost input hid that the table was full.
- **That a site learns of a new rule when it fills it.** A table that another rule already has needs no fill.
- **That an excuse which mends a seed is about as wide as that seed.** A review found that five of them also passed failures that had nothing to do with it, such as any group of a rule that had ever fired. Each is now held to its own sites, keys and faults.
- **That the plans in the tests would show a change's effect on failovers.** Looking back moved the dice of seed 177, which showed a slow takeover that had been there under 1 timing in 160.

## The sweeps

Fresh seeds, 50,016 under each policy, as they first came out. Many changes besides these landed between the rows.

| Seeds with a wrong answer | shipped | none | random |
|---|--:|--:|--:|
| 5c04668 | 154 | 97 | 113 |
| d07fec6 | 38 | 19 | 15 |
| bbf9f78 | 2 | 1 | 1 |
| f6a0d66 | 6 | 1 | 1 |

The row of bbf9f78 is from **before** five excuses were narrowed, so it is too kind. [The last wrong answers](last-wrong-answers.md) goes on from f6a0d66, and has what fails now.
