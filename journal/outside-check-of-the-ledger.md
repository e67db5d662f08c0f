# The ledger, checked from outside

**The problem.** The keyed path was replaced, and tables, namespaces, `explain`, weights, `scrape`, the import and `--admit-sites` were new.
A model that wrote none of that ran [the promises](../checks/promises.md) on real processes, wrote two more checks, and read the changed tests.

It had four cores of a busy machine. At `1ef3fd64` they were saturated, and later often 90% full, so these runs say little about deadlines. No real fleet had over 30 sites.

## What it found

No run lost an acknowledged record, or had a SAFE or FIRING that was untrue at its cut.

| Find | Shown by | State |
|---|---|---|
| Sales fall to nothing just after a takeover, while a site is down, and nobody is paged | three weeks of three | Rarer since `21335d69`, and [fixed later](bugs/outage-around-a-takeover-is-not-paged.md) |
| A storm at 800 sites fires after 3.1 s, or up to 4.1 s under 1% loss | `sudden_storm_is_late`, in simulated time | Fixed in `2dacc593`: 2.1 to 2.5 s |
| After a takeover, a key with too few records waits for good for a site that was dead before its incident | `every_key.py`, for three keys. Six tries by hand did not show it | Fixed in `d83a170c`. The same seed did not show it again |
| With about 20,000 keys firing on saturated cores, the term changes every second or two, and every rule gets 503 | `every_shape.py` | Not seen after `d3d395ee`, on cores that were less busy |
| An imported `sum by` leaves out series that lack the label | by hand | Fixed in `a8a9769f` |
| A takeover after a flood doubts old keys | `groups.py` | [Open](bugs/takeover-after-a-flood-doubts-old-keys.md) |
| An edit and a takeover repeat a page | `groups.py` | [Fixed since](bugs/edit-and-takeover-repeat-a-page.md) |
| A rule with no table is SAFE | by hand | [Open](bugs/missing-table-is-safe.md) |
| A slow rule gets 503 for 6.9 s | `operations.py` | [Open](bugs/slow-rule-has-no-status-after-sites-lose-power.md) |

## Every run

| Build | Run | Result |
|---|---|---|
| `1ef3fd64` | The outside review's 122 reproductions | 109 closed, 3 open, 10 did not run. Open: `sudden_storm_is_late` twice, and `firing_flood_delays_other_pages`, by 7.6 s on saturated cores |
| | Those ten | Four speak an old wire version. In three the key that should be unwatched now has room. Three failed to set up under load. None was mended, so their harms were not tried |
| | `week.py --seed 7301`, `7302` | Each had one missed page and one late one, in 62 incidents |
| | `stories.py` | 24 of 26 held. In both storms the webhook was too slow, at about 20 pages a second |
| | `every_key.py --seed 1 --seconds 45` | Held |
| | `--seed 2 --down`; `--seed 3 --max-groups 2000 --apart 70ms`; 200 s each | Every status, list, value and explanation was true. Each had over 30 terms, and the webhook fell far behind. Three incidents ended on a cut that lacked a late site, which the change did not name as missing |
| | `every_shape.py`, with three coordinators and with one | The first was stopped, for the find above. The second held in all ten rounds |
| | By hand: `scrape` and nine imported alerts, through a reset, a site's restart and a dead exporter; three namespaces applied at once across a failover | Counts were exact, and no rule was lost. A line `#: namespace x` inside a multi-line string is refused, with a misleading error |
| `f47811d9` | `week.py --seed 7303` | One missed page and two late ones, in 63 incidents |
| | `groups.py --seed 7311` | All 87,393 changes were true. Two finds. In its floods the stream was late in 23 checks and Alertmanager in 4,392, once by 55 s, and no replica answered for up to 17 s |
| | `every_key.py --seed 4 --down --seconds 200` | One find. Silent keys paged late after takeovers, by the two minutes. After a flood of silent keys the webhook was over 30 s behind |
| | `--seed 5 --max-groups 2000 --apart 70ms --seconds 200`, with floods, edits, cold starts and site faults | Held, but for one resolution that waited 12 s behind a flood's pages |
| | By hand: 13 sites admit themselves across a failover, and one is retired and added again | Held |
| `7758a83e` | `week.py --seed 7301`, `7304`, `7302` | The first two held, with 128 incidents and 310 outages. The third had one late page, in 64 |
| | `promises.py --seed 7321 --duration 120 --trial options-stragglers` | Held |
| | `operations.py --seed 7331`: `floods`, `power-losses` | Every record counted once, through 37 losses of power. One find. Some pages were up to 0.3 s late |
| | The two stories of storms | Failed again, at about 40 pages a second. A webhook with nothing else to do took 200 |
| | By hand: 14 rounds of edits to rows and tables under five rules and 1,300 keys, with kills, pauses and cold starts; seven odd CSV files | The firing keys were exact within 3 s, and the five bad files were refused. One find. Two earlier runs on an unlanded build showed only the two minutes |
| `d83a170c` | `week.py --seed 7305` | One missed page, in 63 incidents |
| | `groups.py --seed 7312 --seconds 200`; `every_shape.py`; the two stories of storms | Held |
| | `every_key.py --seed 4 --down --seconds 200` | Failed on pages alone: silent keys waited after takeovers, and after a flood of them the webhook was over 30 s behind |
| | `firing_flood_delays_other_pages`, and two of the three that failed to set up | Closed. `resolved_alerts_pile_up` was not run again |

`every_key.py` can fail. In a real record with flipped statuses, shifted lists, values off by 1e-8, pages 8 s later and one record more in each explanation, each of those judges complained.
It was changed once after a failure: an incident may end on a cut that lacks a live site, if `/v1/cuts` shows that. In the two of those three cases that were traced, the site was under half of the failure.

Not run: packet loss on real links, credentials, upgrades, 19 trials of `promises.py`, and anything near a million keys. No commit after `d83a170c` was checked.

## The review

| Change | Verdict |
|---|---|
| A storm at every site may take 450 ms, where it had 100; then 200 | **Less strict.** The 450 hid the late storm above |
| Few keys may cost 306 messages, where they had 135; then 195 | **Less strict.** The 60 are for names, which sites now give on demand |
| A relayed order may have 1,400 bytes, where it had 200 | **Less strict.** It is still one packet |
| The tests that a site flooded under many rules is not missing, and that one report cannot claim much memory | **Gone with no equal**, although both promises stand. A frame may now take 1 GiB |
| Four plans of narrow lines that passed are marked as known failures | **A regression**, and [listed](bugs/state-outgrows-the-line.md) as one |
| The other stories of quotas, pieces and query room | They went with their mechanisms. Those of credit are as strict |
| A leader whose thread is stuck is given up after 5 s, where it was 2 | **Less strict.** A hung leader now costs more than the 3 s, and only the protocol's page says so |
| The time budget no longer allows for a lost packet | **Less slack** from 25 to 80 ms apart. The promise of 99% is the same, and was not measured here |
| A total that fires `below` may wait two minutes after a takeover, an edit or maintenance | Users are told, and it is within the two minutes that a missing site may cost. `week.py` was right to fail on it |
| A site that was across by itself is not clear; a clone's sums; a silent key known only to a missing site; the 2 s without the store; a clone's window | Each is a narrower promise, and the guarantees say so. The two minutes now run from up to a lease later |
| Any partial finding that ends a silent key's incident may restart its wait | Less strict alone. Its page is still judged |
| A key's side is unknown from 3 s before an edit of its row, and its wait may restart | Sound: only that key, and only where the limits differ |
| Pages after a lost store; Alertmanager's flush between two pages; a restated FIRING after 40 s | As strict. The first two also assert more |
| Weights in the oracle; a key that waited for room; the lost slow store's test, moved; the wire's snapshots; a larger wave in the story of slow updates; one page that replaces another in a step | As strict |
| etcd's disks are copied at one moment | As strict for the product. The cause of the one timeout is a guess |
| Judging by every fair guess, in [judging pages](judging-pages-by-incident.md) | Stricter than before, by its own figures. It accepts either answer for a site with 30 to 60% of a failure, so nothing holds the kernel to its own 50% |

The new figures of `rules check`'s test, the site's two changed ledger tests, the model's credit and the last two changes to the oracle's rows were not read as code.

## After the last fixes

These ran on `2bdf4f2e`, or a build that differs from it only in where three definitions stand. They are the existing checks, run again, and nobody looked for anything new.

| Run | Result |
|---|---|
| The outside review's 122 reproductions | 115 closed, none open, 7 did not run. Four of those speak an old wire version, and in three the key that should be unwatched now has room |
| `promises.py --short`; `week.py --seconds 100`, five times on its one seed | Held |

The full weeks and `every_key.py --down` were not repeated, since the bug that they show is still open.
