# Pages after a leader or a store has lost its memory

Three wrong answers were left when [the incident machine](incidents.md) landed. The first and the last were found on five real sites, one of them dead throughout.

## A restored incident waited for good

An Unknown incident waited until every site had been heard once, which never happens in a large fleet (`restore_as_an_incident_ends` in `checks/stories.py`).

| It waits for | Verdict |
|---|---|
| Only its movers, like any incident | Not built. The backup's movers may be a day old, so a page would resolve while the site that the failure had spread to is dark |
| The sites that the backup has as present | Not built. The first leader after the restore marks them silent, so the second would not wait |
| Those missing since after it opened, by their leases | Not built. A new leader dates an absence up to 20 s late, and the story's site had died 5 s before |
| **Those last heard after it opened** | Chosen. Each cut is stored together with the sites' marks, so this is exact, and the same under every leader |

A site that was in the incident and has died since still holds it, until it returns or is retired, or the store is confirmed.

## An incident that outlasted its store paged Alertmanager again

`1a9b12ab` had no label `incident`, and so did not. The page now adopts the id that Alertmanager lists, and only there.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Where does the id come from? | Alertmanager's listing | The backup's own id: it may have been resolved since, or replaced, and a lost store has none |
| Who remembers it? | The stored page | Each leader working it out again: every failover would wait for a listing |
| Which incident may adopt? | One that opens within `for`, and 3 s to a lease more, of its rule's first finding | Any: a page that a lost store left open would swallow the next incident, which is what ids were brought in to end |
| How long does the first request wait? | Up to 1 s, and only after a cold start or a rollback | Until a listing comes: a proxy that allows only `POST` would stop all pages |

A webhook's forgotten page stayed open for good, in all four trials of a lost or old store. It is now resolved from the same listing.
A fleet with no Alertmanager has nowhere left to find the id.

Every doubt ends in a second page, never in a lost one: a slower listing, a failover before the incident reopens, or a failing site that is dark just then.
The first draft waited its whole second after a listing had failed, which `a_hung_receiver_holds_up_no_other` caught.
One random run left a rule's pages open for good. I blamed the model of Alertmanager, which told alerts apart by their start. It now goes by their labels too, but that changed nothing.
My second guess was a page that reaches Alertmanager under its own id before it adopts another. That copy is now resolved as well, but it was not the cause either.
A trace showed it: the replaced page had been listed but never acknowledged. It stayed unheard, and every later resolution of its rule waited for it. It now counts as heard.

## A restart paged for a total that fires `below`

Stand-ins live in the leader's memory, and belong to one version of the sums. A failover or a new window during a site's restart lost that site's, and the rest were under the limit.
An upgrade from `1a9b12ab` is the same case for every site at once.

| Option | Verdict |
|---|---|
| Store the stand-ins | Not built. It costs a row for each key and missing site, and helps neither a new window nor an upgrade |
| Presume an average site | Not built. Sites are uneven, and it is the large ones whose restart pages |
| **Presume enough, for two minutes from when the site was first missed** | Chosen. The marks date that, so takeovers do not prolong it |

The price: in those two minutes a real drop is paged late, and a shorter one not at all. A wait that has begun goes on, and a site that no leader has ever heard delays nothing.
A site that is away for longer, or still runs the old release, cannot be told from a dead one whose traffic is lost, and pages if the total needs it.

The checker had demanded the opposite choice: it allowed the false page, and owed a true one within 3 s, so plan `9637` became late. A leader with no sums cannot do both.
The checker now lets a forgotten site have any share of such a total for two minutes. It still allows the false page, which only the stories forbid.

The tests are in `stories/lost_memory.rs` and `paging/tests/adoption.rs`.
