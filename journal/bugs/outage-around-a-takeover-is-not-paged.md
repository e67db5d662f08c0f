# An outage that begins around a takeover or an edit is not paged while a site is missing

**Partly fixed.** Found by [the outside check](../outside-check-of-the-ledger.md). [The guarantees](../../docs/paging.md) allowed two minutes for it, and `checks/week.py` did not.

**How it shows.** Sales fall to nothing at all sites for 15 s, while one to three of 30 sites are down. Before `21335d69`, three weeks of three had such a page missed or late. After it, two of four did:

| Run | Result |
|---|---|
| `checks/week.py --seed 7302` at `7758a83e` | The leader was killed 1 s into the outage, and the rule edited 2 s later. It paged after 20 s, when the outage was over |
| `checks/week.py --seed 7305` at `d83a170c` | One outage was never paged |

Silent keys are late in the same way, as `checks/every_key.py --seed 4 --down` shows.

**The cause.** A total that fires `below` waits for a missing site whose sums the leader lacks, and those were only in the last leader's memory.
Some site has always left within the last two minutes, so every takeover was followed by a blind spell.

| Option | Verdict |
|---|---|
| Page once a total that was enough without the site has halved (`21335d69`) | Kept only for unknown parts. A leader whose first cut is in the outage never saw it be enough, a fall of less than half stayed unseen, and keys had nothing |
| Store the rule's last value | It cannot tell a fall from the loss of a large site together with the leader |
| Store the ten largest shares, and a bound on the rest | 50 bytes a rule, but a region of small sites would be taken for far more than it is |
| Store only the stand-ins of missing sites | It misses a site that dies within a lease before the leader, as every rolling restart has one do |
| **Store the stand-ins and every present site's newest sums** | Chosen. The new leader then fills gaps just as the old one would have, and no rule is added |

They are one opaque field of a record, and not part of the lineage, which is rewritten with every cut. A claim does not restate them, so it is no larger.
Other rules were left out: a ratio's stored sums may be from before its site began to fail, and a stand-in that looks well would end the incident that the stored movers now hold.

**A fault of the first version**, which the outside check found: it stored the empty window of a site that had just returned. If that site was lost again with the leader, a restart paged.
Such a site is now stored as it was before, and the sums are written again as soon as an alert comes back.

**What is left.** A site with [over 1,000 keys](silent-key-waits-for-a-large-site.md) states only those that it is a witness for, so no leader knows its part of the others. They wait out its two minutes, which no takeover prolongs.
So does a rule that is newer than a site's absence, unless its total halves.

The store also has room for only about 10,000 sums. More would not fit in one of etcd's requests beside a full commit. A standby's mirror has the rest, and was considered in their place.
But it does not say how old a copy is, or that a site had only just returned, so it would bring back the fault of the first version.

`checks/week.py` with the seeds 7302 and 7305 now has no complaint in 127 incidents, nor with the fresh seeds 9101 to 9105 in 323. `checks/every_key.py --seed 4 --down` has none either.

**The tests** are the stories in `outages.rs`.
