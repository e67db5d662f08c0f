# An outside check of 0.3.0

A tester who wrote none of the product listed [its promises](../checks/promises.md) again, and wrote two more checks on real processes.
`handovers.py` tries takeovers beside absent sites, and a lone site that becomes a pair. `newcomers.py` tries the upgrade from 0.2.0, and the secret of distinct counts.

The results are of the release build of `89b6f889`, unless they name `e57c106d`, which was a development build. No later commit was checked.
The checks had six shared cores of a machine whose load was 70 to 510, mostly at the lowest priority. **So the first runs show which answers were right, and say little about deadlines.** Most that failed were run once more on a quieter machine.

## What broke

**A customer pages falsely when a site is lost together with the leader.** A site has 5,000 good records of a customer, and another gets 100 failures, so 2% fail under a limit of 10%. Some seconds later the first site and the leader are killed. The customer pages, at 83% "on incomplete data".

    python3 checks/handovers.py NEW_FOLDER --story site_is_lost_with_the_leader

| The data have been still for | Only the site is lost | The leader too | All coordinators too |
|---|---|---|---|
| 2 s | No page | **A page** | **A page** |
| 5 s | No page | **A page** | **A page** |
| 8 s | No page | No page | No page |

That table is the same at `e57c106d` and for 0.2.0, so the bug is not new. The manual says that failovers change no page. The likely cause is that the store's last words and floors are up to 10 s old.
The simulator's open plan [`12-still`](bugs/pages-still-open-or-end-on-still-data.md) is of this kind. `returned_site_leaves_with_the_leader` fails in the same way, in 8 of 8 rounds, and in one of them for a rule with no customers too.

**A pair with two bad disks lost about 34 acknowledged batches, and reported it.** That was one of the four trials of a lost end in `pairs.py --seed 81`. The listed member's log had been cut short, and its partner ran on a whole copy.
Both started within 20 ms. After 0.35 s the first was made active alone, before they had met, and the second then put its longer log into `log.set-aside`. The rules were SAFE for 1.5 s more, and then UNCERTAIN with `lost_input`.
[The longer log should win](pairs.md#two-bad-disks), but it does so only if the members meet first. The cores were starved, which may have kept them apart. It was seen once.

## The upgrade

A fleet of 0.2.0 with six sites, a `tail`, a webhook and a real Alertmanager followed the changelog's three steps, once with three coordinators and once with one. It held both times, and both times at `e57c106d`.

| Before the upgrade | After it |
|---|---|
| 153 incidents were firing | They kept their ids and starts. Neither receiver was paged again, and each ended once |
| Three were held for a dead site | They stayed open, went on when it returned failing, and ended once |
| Two were waiting out `keep_firing_for = "80s"`, and two alerts `for = "100s"` | Neither wait started again |
| Two totals were low only for lack of the dead site | They never paged |
| Records came all the while | Each of 950,000 counted once, and so did each line of the log |

The programs were swapped directly, so the package, systemd, credentials and `scrape` had no part in it.

## Five late changes

| Change | What was tried | Result |
|---|---|---|
| A crossing in a takeover does not wait for a site that was away | 12 takeovers by kills, pauses, stops and cold starts, each with a plain rule, a keyed ratio and a keyed total | All paged with 1.6 s or more to spare. Three alerts on still data had their tickets, and no page. At `e57c106d`, 23 of 24 were in time, and one was 1.5 s late beside a stall of the disk of 1.2 s |
| A status outlasts a short absence, and a restarted site is briefed | 13 times a site blinked in a takeover, beside 1,500 open pages. It was then lost, or had failed, or had lost its disk | No SAFE outlived a lease or a deadline, and no page was repeated or resolved. The same at `e57c106d` |
| A lone site becomes a pair and back | Seven times each way, with 21 handovers, among kills, pauses and lost coordinators | Each of 10,797 batches had one place in the log, and counted once. The same at `e57c106d` |
| The fleet draws its secret | Takeovers, a restart of everything, four restores with sites asleep, new sites, a change of the secret, and nodes of 0.2.0 | Visitors at every site always counted once, in statuses, queries and audits. An older coordinator gave 503, and an older site was missing |
| Queries beside pairs | 87 answers during the changes above, and 180 during 45 handovers in a row | None had too few or too many records. Of the second run's 192 calls, 11 took over 6 s, with handovers 2 to 3 s apart |

At `e57c106d`, a former or empty member that started while the lone site was down took no record. A member that was started without its flags, before it was alone in sync, refused with a clear error.

## The standing checks

All had the seed 81. A coordinator logs that it "gets too little processor time", and **starved** below means that it did so five times or more.

| Check | Result |
|---|---|
| `distinct.py`, `distinct_stories.py` | Held |
| `promises.py`: `long-window`, `disasters`, `lone`, `lone-ambushes`, `lone-naps`, `lone-groups`, `lost-stores`; `slow-rules` at `e57c106d` | Held. Every planted falsehood that a batch of four could try was caught |
| `lone-short` | **Failed** twice after a wiped store. A rule was FIRING for 0.9 s before its incident opened. A forgotten page ended 4.2 s after SAFE, beside a site that had just returned, which the manual allows |
| `failovers`, `stragglers`, `ambushes` | Held at `e57c106d`. **Failed** at `89b6f889`, starved |
| `clocks`, `maintenance`, `duplicates`, `partitions`, `distant` | **Failed**, starved |
| `options-failovers`, `options-stragglers`, at `e57c106d` | **Failed**, with stalls of up to 1.4 s. All 2,352 incidents reached the webhook, up to 75 s late |
| `every_key.py --down --takeovers` | **Failed**, starved. Every status and value was right, and pages were up to 17 s late |
| `pairs.py`, 44 faults | **Failed**, starved, with late crossings, UNCERTAIN and audits that got no answer, and for the loss above. No other batch was lost or counted twice |
| `week.py` | **Failed**, starved. Of 64 incidents five were late and one was missed, and one page was false. Those were not traced |

In those trials of `promises.py`, what failed was deadlines, silences, UNCERTAIN, and pages that came late or were repeated. No judge of acknowledgements, epochs, cuts, leases or old statuses failed.

Some were run once more, with the same seed and build, when the load had fallen to between 5 and 90. That tells starvation from the product, and does not undo the failures above.

| Check | Result |
|---|---|
| `every_key.py --down --takeovers`, `week.py` with 62 incidents | Held |
| `failovers`, `stragglers`, `ambushes`, `clocks`, `maintenance`, `duplicates`, `partitions`, `distant` | Held. No falsehoods were planted in these |
| `pairs.py`, with only the 16 trials of the kinds that had been late or had lost batches | Held. The slowest crossing took 1.33 s. The loss did not come again, and is not mended |
| `lone-short` | **Failed** again, with no stall: just after a wiped store, a rule was FIRING with no incident. So that is the product's doing. No page was late, and it was not traced |
| `options-partitions`, which had not run before | **Failed** 5 of 139,056 deadlines and 2 of 2,137 checks of pages, in a run with stalls of up to 0.7 s. It was starved too |

`options-failovers` and `options-stragglers` have had no run with enough processor time.

## Seen, and not traced

- In `options-stragglers` at `e57c106d`, a page opened 6 s after FIRING under `for = "8s"`, and the judge found no last word that explains it. A site had been lost with the leader while the value rose, so it may be the first bug from the other side.
- One query named a whole, untouched pair as missing, while another pair handed over.

## What was changed in the checks

The new checks were first rehearsed on an earlier build, and mended where they asked for more than the manual gives. No second reader has checked them.
Low totals had been applied before any traffic, calm records had lacked the field that was counted, and a site had been lost half a second after its good records came, before it could report them.
The first run of `pairs.py` stopped after eight faults, since its loop device stayed shut down. It was run again in a mount namespace of its own.

## Not checked

`stories.py`, `aftermaths.py`, `groups.py`, `every_shape.py`, `many_keys.py`, `fleet_failovers.py`, the single cases and `operations.py` were not run on these builds.
Nothing here had over 30 sites or lost a packet. [The list of promises](../checks/promises.md#not-checked-from-outside) has what no check from outside covers.
