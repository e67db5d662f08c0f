# An outage that begins around a takeover or an edit is not paged while a site is missing

**Open.** Found by [the outside check](../outside-check-of-the-ledger.md). [The guarantees](../../docs/guarantees.md#pages-while-sites-are-missing) allow two minutes for it, and `checks/week.py` does not.

**How it shows.** Sales fall to nothing at all sites for 15 s, while one to three of 30 sites are down. Before `21335d69`, three weeks of three had such a page missed or late. After it, two of four did:

| Run | Result |
|---|---|
| `checks/week.py --seed 7302` at `7758a83e` | The leader was killed 1 s into the outage, and the rule edited 2 s later. It paged after 20 s, when the outage was over |
| `checks/week.py --seed 7305` at `d83a170c` | One outage was never paged |

Silent keys are late in the same way, as `checks/every_key.py --seed 4 --down` shows.

**The likely cause.** A total that fires `below` waits for a missing site whose sums the leader lacks. A rule without keys stops waiting once the data at hand, which had been enough, have halved.
A leader whose first cut is already in the outage has never seen them be enough.

**What is left to try.** Store the rule's last value, so that a new leader or an edited rule can tell the fall.

**The tests** are those runs, whose timing varies. CI has none.
