# The redesigns, checked from outside

**The problem.** Since `1a9b12ab`, incidents, edits, restores, statuses, `tail` and the dashboard were rebuilt, and their authors changed the judges too.
A model that wrote none of that code ran [the promises](../checks/promises.md) on real processes, and read the changed tests.

It had three cores on a busy machine. They were often over 90% full, and at times 100%, so these runs say little about deadlines. No fleet had over 12 sites.

## What it found

| Find | Shown by | State |
|---|---|---|
| A failure spreads to a site that goes dark. After a restart of the leader, the page resolves without it | a story | Fixed in `ac768cd1` |
| After a restore, a page waits for good for a site that was dead before it opened | a story | [Fixed](lost-memory.md) |
| A failover or an edit of the window during a site's restart pages for a total that fires `below` | two stories | [Fixed](lost-memory.md) |
| A healthy site and then the leader die in a storm. 976 of 2,000 pages stay open, and 176 of 1,200 | a story | Fixed in `2111dc99` |
| A lost store leaves pages open at a webhook | `operations.py` | [Fixed](bugs/lost-store-strands-webhook-pages.md) where there is an Alertmanager |
| A failure moves to a site that is lost with the leader, and its page resolves | a story, in the second run | [Open](bugs/moved-failure-resolves-with-the-leader.md) |
| A site that returns failing pages again | two stories | [Open](bugs/site-that-returns-failing-pages-again.md) |
| An edit of a limit resolves a page on an older cut | `operations.py` | [Open](bugs/edit-resolves-on-an-older-cut.md) |
| A page resolves with no cut while the store lacks an edit | `promises.py` | [Open](bugs/page-resolves-while-the-store-is-behind.md) |

Most have one cause: what decides a page was only in the leader's memory, or only in the store. The stories were written by reading the machine for such state, and then losing it.

## Every run

| Build | Run | Result |
|---|---|---|
| `a3951bd1` | `stories.py` | 17 of 24 held. One failure was the story's mistake: a restored incident is documented to get a new id. Six were run again for their traces, and ended as before |
| | `operations.py --seed 8101` | 11 of 16 trials held. Four left pages open at the webhook, and one resolved on an edit. One resolution was 233 ms late. Two falsehoods went uncaught in four records each |
| | `promises.py --seed 8103 --duration 150`: `ambushes`, `disasters`, `options-stragglers` | The first held. The second had 16 complaints, from the open bug. The third had 137, and none with the judges as changed below |
| | `promises.py --seed 8104 --duration 120`: `maintenance`, `options-partitions` | 4 complaints, and none with the changed judges. 53 mutations were caught, none missed and 19 not tried |
| | `groups.py --seed 8102 --seconds 180` | 47 complaints, and none with the changed judges |
| | `access_log.py --seed 1` | All 29,211 requests counted once, through 45 rotations. Two earlier runs asked for the count wrongly, and show nothing |
| | Twelve further stories that were not kept | Held: `store copy` under a held page, regions, added sites, a crash loop, a death that pages after two minutes, and the dashboard in a browser through a failover. One found the storm's bug. One wrongly expected a higher limit to resolve a held page |
| `3cb7a04d` | `stories.py` | 19 of 26 held. One find was fixed, and one was new |
| | `promises.py --short --seed 8105`; `access_log.py --seed 2` | Both held. The worst delay was 1.9 s |
| `397d57a8` with the changes of `de272598` to `b05f39ee` | `stories.py` | 21 of 26 held. Three fail for open bugs. One expected a second page in Alertmanager, which now keeps the first. In `restore_as_an_incident_ends` the value was still just across at the restore, so the incident got its documented new id before it resolved. That story still has this race |
| | `operations.py --seed 8101`: `lone-empty-store`, `lone-restored-store` | No page stayed open. 28 complaints were of old pages that resolved just after their replacements. With the judge changed, both held and every falsehood was caught |

Not run: the other 15 trials of `promises.py`, upgrades, floods and storms across failovers, packet loss, and security.

## Judges that this check changed

- An incident may open and end on a partial finding. `promises.py` and `groups.py` went by SAFE and FIRING alone. The latter now also checks the wait of such an end.
- A partial finding may be null if the missing site's true sums in its last lease explain the crossing. With every such finding blanked in a real record, 7,149 of 7,597 checks still fail.
- `week.py` now fails on a page that comes before its `for`.
- `operations.py` lets a page from before a lost store resolve while its replacement is open.

The first two have had a second reader.

## The review

The judges of `checks/` and of the simulator, `tail`'s tests of breaks and rotations, and the stories of hand-overs and waits were read as changes. The tests of the site, the pager and ingest were read only as changed names and assertions.
The store's moved tests, the backtest's and the dashboard's were not read.

| Change | Verdict |
|---|---|
| Pages are judged against the stream's own `incident` | Less strict alone: nothing in `promises.py` or `groups.py` says when an incident must be held or must end while a site is missing. `week.py` and `stories.py` do |
| The trials' fields have `required = false` | They no longer try the default |
| `week.py` | Sound. It allows a resolution from the moment of the mend, some seconds before the value is back. Its total never needs a missing site's last sums |
| The simulator's judge of incidents | Stricter than before. It allows what a new leader or a restored store may have forgotten, which is where most of the finds above were |
| Stories of restores: FIRING became UNCERTAIN | As the new rule says, and still never SAFE |
| Two tests of the checker pass if any of a plan's timings is caught | Weaker in form. They still show that it can fail |
| `tail`: the tests of edited logs without times are gone | The promise is narrower, and the guide says so. The random test is exact, in order too |
| A mass change may serve old statuses for 3 s, and not 0.6 s | Less strict, and equal to the promise |
| `a_thousand_groups_store_their_cut_once` lost its bound of 130 bytes a group when it failed with 131.6 | **Less strict.** [The 5% is unexplained](store-batches.md) |
| A whole day knows a failover by the rule's epoch | As strict |
| Promise 3 was narrowed to one alert at a webhook | Wrong, since receivers are told to drop any lower epoch. The old wording is back |
| The test of fingerprints seemed to be gone | A wrong guess: it had moved |

| Limit | Are there two worlds? |
|---|---|
| Finer steps, the last variable of a format, a slow webhook, a rewritten log without times, a restore with no witness | Yes |
| A long outage doubts a new wait; a key that finds room | Only for the leader. The sites' logs can tell the two apart while they reach that far, so this is a choice of cost. It takes the side that hides nothing |
| A leader whose posts fail | Only because standbys never send a page. No page is lost |

Three bugs that are marked as fixed ended because rollbacks are no longer supported, and one because the reference changed. Each page says so.
The upgrade step that silenced totals was a way around the third find.
