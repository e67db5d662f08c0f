# One stored machine for an incident

[The internals page](../docs/internals/incidents.md) has the design as built. This page has why, and what went wrong on the way.

## The problem

In compressed weeks of 30 sites, of which one to three were always down, 60 of 240 incidents paged nobody at `1a9b12ab`.
The simulator agreed once it had fleets that are never whole and judged pages one incident at a time: that kernel got 71 of 200 seeds wrong.

An alert had two tracks, one over all sites and one over those at hand, and the pager guessed from both whether a page was open. That had two flaws.

1. Records that nobody could see counted as none. So a restart paged for a total with `below`, and a failing site's full disk resolved its page.
2. An open page could not notify again. Three fixes that held a page open were undone, since each swallowed the next incident.

## Options

A model with no network played 2,163 incidents in 720 random worlds of 5, 40 and 800 sites. In 40% of them a failing site had a fault too.

| Policy | False | Missed | Late | Resolved early | Stuck open |
|---|--:|--:|--:|--:|--:|
| Ignore what is missing, as Prometheus does | 108 | 5 | 0 | 348 | 0 |
| Two tracks, and resolve on a turn over the same sites (`1a9b12ab`) | 27 | 126 | 9 | 28 | 298 |
| The same with `resolve_on_partial` | 27 | 126 | 9 | 35 | 126 |
| Leave out any site with a gap, and wait for every failing one | 0 | 321 | 62 | 0 | 487 |
| **Stand-ins, holders, and a new page for a failure elsewhere** | 0 | 10 | 10 | 0 | 15 |

The last was built. The model let a stand-in count for a window and five minutes, which could hide the death of half the fleet for a quarter of an hour.
The product cuts that to two minutes. On 811 incidents of totals with `below`, that costs 6 false pages, against 27 at `1a9b12ab`.

## Where the product differs from the model

**A mover with half of the move holds the incident even if it has a stand-in.** Real sites speak only when a floor breaks. A failing site's last sums are
often those of the cut that paged, when the value had only just crossed, so the least noise elsewhere would take the presumed value back.
That is an argument, and the model cannot show it, as its sites never drift so. It can show the cost. On 582 fresh incidents of 5 and 40 sites:

| Absent movers hold an incident | False | Missed | Late | Stuck open |
|---|--:|--:|--:|--:|
| (`1a9b12ab`) | 10 | 14 | 1 | 95 |
| only with no stand-in | 2 | 5 | 2 | 8 |
| **or with half of the move** | 2 | 5 | 2 | 10 |
| or with a tenth of it | 2 | 5 | 2 | 12 |

A tenth was rejected because a key has no earlier sums to compare with. For a total, a large healthy site then passes for a mover.

**An incident is held at once, and not after a lease.** The lease took a second cut and a second change, and swallowed a failure elsewhere that began within it.
It now applies only if the holders made under three quarters of the move, when a quick relapse is probably the same failure.

**Only the seen value's recovery holds an incident.** The model also holds one whose presumed value alone is back. That was built (`a616ffd1`), and paged twice in seeds 810000740 and 810001745,
where a guess hovered at the limit. It could gain a page only in the two minutes for which a stand-in counts, so `1c73c129` took it out.

**Shares do not shrink for good.** That needs memory for each key. It guarded against traffic that moves, which can now delay a page by two minutes at most.

**A wait of `for` starts only when the seen value is across.** Floors say nothing of the presumed value, so anything else would take a cut at every beat in calm.

**There are two waits to recover, one for each value,** in place of one for "both back" and one for "either back". The first also gives the partial finding.

## Wrong guesses

- **That a site which has been seen well may leave.** The first draft dropped the movers once the presumed value was back. An old story showed a site that fails again
  unseen within `keep_firing_for`. Movers are now acquitted only while the incident is held.
- **That holders need choosing only once.** The property of steady traffic failed at its first run. Two sites share a failure, and the first returns while the second is away.
  Nobody held the incident then, so the second's return paged again. Holders are now chosen again whenever those that are left no longer explain the presumed value.
- **That a return is judged like any other cut.** When a whole fleet came back failing, the sites that were not holders were across by themselves, and paged again (plan `90131618`).
  The first cut with a holder now resumes the incident. So that this swallows nothing, that cut is taken as the holder returns.
- **That refused input should restart `keep_firing_for`.** It was tried when a page resolved behind a gap that sites reported a lease late. The alert was then FIRING on a value
  that had long been back (seed 36). With gaps that begin at the first refusal, it is enough that they block the last step.
- **That the movers of the opening cut stay the culprits.** A sparse key's records moved to another site, which a new leader then missed (seed 881000593).
  The first fix let any site hold that left just as the value came back. In a week on real processes, a bystander then kept 1 page of 46 open.
  Now any site holds only while those at hand have too few records to judge by.
- **That an unknown incident keeps its id when it fires.** A receiver may have had that id's resolution, so it gets a new one.
- **That any last sums make a stand-in.** Those of a window that had just begun let a total page as soon as its site had restarted.
- **That any site at hand shows how a total has fallen.** The only one had just lost its disk, so every stand-in fell to nothing (seed 3110000549).
- **That some leader sees each return.** A holder that started during a takeover ended its incident with an empty window, on real processes. A site's start now counts as a return.
- **That a stand-in which has run out can be forgotten.** Another's total still included that site, so the rest seemed to have fallen, and a page came a second early.

## Two rules in place of the patches

After about twenty patches, one seed in 4,000 still resolved early, and a real week [swallowed a page](bugs/failure-elsewhere-is-swallowed.md). Printing each site's sums at each round showed two common causes.

**Blame was measured by leaving a site out, and that does not add up.** Sites that fail alike got none (seed 2003002418). A site with 99% of a key's failing records got none, since a tiny one was worse (2000018430).
A key with a limit of its own was measured against its rule's (2001003993). Now a site also has its part of the excess, which does add up. A site's floor under a firing key is that very number, so the keys that floors prove are reviewed like all others, with no cut.

**A return was taken for evidence.** Three tests resumed a held incident because a holder had come back, whatever its data said. Now only a holder that fails by itself does, and only if the sites of the last cut are not across without it.
If a well holder tips a total, the finding is across and the incident stays held. It is also held while only the absent sites' last sums wait out `keep_firing_for`, which restored a promise.

| Not taken | Why |
|---|---|
| Every site that left during an incident holds it | No early resolution is then possible. But any takeover keeps a page open for as long as a bystander is down, which breaks promise 7 |
| The same, only for a key with too few records | Most small keys' incidents end just so |
| Each unnamed site counts as much as the least named one | Two bystanders then hold a failure of fifteen sites |

So holding still rests on a measure. A leader that has lost a site's sums cannot tell a bystander from a culprit in any other way.

## Families of rare seeds

Each cause was mended for its whole family. Of 200 variations (`sim --like`) of each of the first three plans, 6, 33 and 79 were wrong. The first fixes left 0, 1 and 1, and those two each showed a wider rule.

| The family | The rule now | Plans |
|---|---|---|
| A move is measured from whichever cut the leader has, so chance or drift passes for blame | A move that the site's absence would not hide counts a third. That holds only if its last sums are lost | `drift-makes-a-bystander-hold-a-page`, `refilling-site-passes-for-the-chief-mover` |
| The same hides a site that began to fail two windows before the others, and under a total no site need be across by itself | A site also has its part of the rise since its lowest in ten minutes. Its plain share would let any large healthy site hold a page | The story `the_first_of_a_totals_culprits_holds_its_incident_…`, from real processes |
| Refused records were guessed as none | They are twice what the last sums or the rest suggest, and at least one. Any of them may be the one that a failing key lacks | `refusal-leaves-a-failing-key-too-few-records`, `refusing-site-has-only-a-floor`, `refused-records-round-to-none` |
| A site had no stand-in although no leader was lost | Sums are scaled to a firing floor, no advice puts a calm floor under an incident, and a loss takes down the sums from before the restart | `advice-releases-a-firing-key`, `old-disk-replaces-a-keys-last-sums` |
| The store kept less than the leader knew | Any missing site whose last sums fail is a mover, whenever it left. A site that has returned is stored with its new keys too | `site-leaves-failing-during-a-wait`, `returned-site-is-stored-without-its-new-keys` |
| An incident was Held although nothing showed the other sites to be well, so their failure paged again | It stays Open unless they are back without its holders. If they fail with too few records, every absent site holds it | `incident-is-held-by-nobody`, `returning-site-makes-up-a-keys-records` |
| An acquittal was final, although the data at hand may be back only by chance | That site's own relapse undoes it. (Any relapse did at first, and a well site then held a page.) And a key with too few records waits for such a site | `relapse-has-no-site-at-fault`, `relapse-blames-a-well-site`, `site-is-acquitted-for-too-few-records` |
| Holders were chosen on a cut of no site | An incident that is first held so waits for all. One that was held gains none | `last-site-leaves-and-another-returns`, `blackout-makes-a-new-failure-a-holder` |
| A recovery outlasted whole cuts with no value | Only an absence keeps it | `drought-keeps-a-held-recovery` |
| Evidence that cleared a site was thrown away | A mover's stand-in does not run out, one that is seen well for `keep_firing_for` is acquitted in any phase, and only firing again undoes a recovery | `old-holder-outlasts-its-stand-in`, `site-that-was-seen-well-holds-a-page`, `unseen-dip-undoes-a-recovery` |

No test shows that scaling to a firing floor is needed: `a_site_whose_failure_grew_under_firing_floors_holds_a_storms_incidents` also passes without it. It was a wrong first guess at `advice-releases-a-firing-key`, and stays on its argument alone.

## The unknown past

Nine calls guessed which ticks nobody had judged, from process starts, marks, heartbeats and terms. Now each monitor compares its next round with its last,
and the store keeps that tick as a watermark. One comparison covers a cold start, an outage of the store, a paused leader and a run of leaders that judge nothing.

Watermarks are written with the sites' marks, every 10 s, so calm costs no more commits. That is too old for a `for` of a few seconds, so after an ordinary failover
the last leader's view stands in. Writing one at every beat would do too, at seven times the commits; it was not built.

The old doubt lasted until a whole cut, which a large fleet never has. It now lasts until each site has been in some cut.

Two more causes kept keys in doubt for too long. Sums that lacked a returning site made a key unknown, which then waited out `keep_firing_for` (seed 2000013979).
And after a restore the leader waited 1.4 s for sites to state every key, which often cost a beat (105126). It now looks at whether they have.

## A rule that is gone for a moment

The pager compared the rules at each read with those at the last. If a rule was removed and added again in between, its incidents ended and their pages stayed open (plan `rule-is-removed-and-back-between-two-reads`).
It now checks its pages against the store whenever it has skipped a version.

## What it costs

A calm key costs nothing more. A key with an incident stores at most 14 movers when it opens, any site that later leaves failing, and its holders. Stand-ins take no more memory than the missing sites' statements did.
The presumed value is worked out only for keys that are across, pending or open, and only while there is a gap.
