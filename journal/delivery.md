# Delivery: the pager only renders incidents

## The problem

With one to three of 30 sites always down, 60 of 240 incidents paged nobody. The pager decided for itself when an incident was over: two findings in a row
had to cover the very same sites. Otherwise the page stayed open. Receivers know an alert by its labels, and the next incident had the same ones, so it notified nobody.

The same labels caused most of the other bugs. An old resolution could close a later incident, so the pager had to know whether its store was a backup, and kept bookmarks at the sites for that.
A second incident needed a second name, and the first then needed `paged_as` to be dropped.

## What was chosen

The incident is stored, and its id is a label. The pager opens a page for an id that it has not seen, and resolves it when a change no longer carries it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Pages left open by `1a9b12ab` | They keep their labels, and belong to the incident that their stored state is given | Replacing them pages on-call once more for each, and under routes that group by fleet the old group says "resolved" during the incident |
| How a new leader knows what Alertmanager has heard | A stored id for each rule, up to which all were taken | Its listing: it has no resolved alerts, so "never heard" and "heard and resolved" look alike. One id for all rules: a storm that is paced would hold every rule's back for a minute |
| One such record for each replica? | One for all | A replica that returns after a day would page for that day's incidents, which its peers have notified |
| For how long a missed incident is shown | As long as it waited under this leader, from 2 s to 5 min | Its whole length: after all coordinators were down for a minute, the resolution would come a minute after its deadline. Always 2 s: routes with a longer `group_wait` would hide every missed incident |
| The store is lost during an incident | It pages again, and the old page resolves with the new one | Adopting Alertmanager's id: every first page after a cold start would wait for a listing, and the API and webhooks would name another id |
| A webhook's order | For each group, across its incidents | For each set of labels: a refused replacement would be overtaken by the old page's resolution, and leave on-call with nothing open |
| When what fires is paged again | After a cold start or a store that went backward | Also after 2 s with no leader, as before: coordinators that kept running notice a restore themselves, so a slow failover paged twice for nothing |

None of the rejected options was built, but for [adopting an id](lost-memory.md), which has since replaced the first choice.

## What went wrong on the way

- **A property test failed after the bookmarks were removed.** That change raised the epochs of waiting pages to the checkpoint's whenever the notes were of the oldest form, so a new leader's
  pages differed from the old one's. They are now raised only to the epoch of what was delivered. The case is kept in `proptest-regressions`.
- **Page numbers are unique only within a rule**, since the two parts of a takeover number theirs side by side. Merging entries by number lost a page, which the random tests found in their first run.
- **I guessed that the record of what was heard need not be waited for**, since a page is shown for 2 s anyway. But newer incidents go first, so the record can stay behind one that has already resolved, and a failover
  paged it again. A resolution now waits for the record.
- **"An id from before the last cold start may be a lost store's" was too wide.** A page whose resolution was never sent then stayed open for as long as a site was missing. The notes now list the spans of epochs that the store cannot account for.
- **Treating every `too_many_groups` as blindness that sites report** would have closed a rule's ticket whenever a site went missing, if only the leader lacked room. An older test caught it.
- **Seven of 600 further random runs sent a finished incident as firing.** Of three that I traced, two were beyond the bound on unheard incidents: the resolution went out unrecorded, and the next leader
  had room to show the incident. Nothing is now sent of one that is given up. In the third, an old listing was judged by the present time.

## Storms

Alertmanager's next request came from a ranking of all alerts, made again at every change. It took so long in a storm that it ran on another thread, with a second path for the other rules meanwhile.
Each rule now has queues, and a request costs what it holds. A new incident of the storm's own rule waited in three places: behind the changes that were not yet taken in, for the checkpoint,
and in the webhook's outbox. It now goes past each. Sending it before it is saved would have been simpler, but a new leader could then drop it as never sent, and leave it open at the receiver for good.

`cargo bench --profile dev -p safezone-notify --bench storm -- KEYS`, once each, on three cores of a busy machine. That profile is only lightly optimized. The store is in memory and takes 2 s for each 100,000 changes,
and the receivers answer at once. A new incident of the same rule opens every half second. The old code was not run on this benchmark.

| Keys | Receiver | The whole storm | The slowest new incident |
|--:|---|--:|--:|
| 100,000 | Alertmanager | 4.5 s | 79 ms |
| 100,000 | webhook | 23.1 s | 58 ms |
| 100,000 | webhook with batches | 9.7 s | 57 ms |
| 700,000 | Alertmanager | 41.6 s | 758 ms |

Batches were then held up by the rest between checkpoints. Saving a storm each time that it has doubled, and at its end, took them from 9.7 s to 5.3 s by itself.
In that run Alertmanager took 5.1 s, with 653 ms for the slowest new incident.

The process reached 3.2 GB with 700,000 keys. The checkpoint is still all alerts as JSON, which is the next thing to replace.
