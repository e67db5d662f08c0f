# One incident, one page

A trial with 12 sites and 3,000 customers caught every failure, and was still judged fit only to shadow the pager. After a storm, one
failure caused 630 notifications in 11 minutes. Restarting the sites paged every open incident again.

## The flood

We repeated each resolved alert for 15 minutes, so that a stale leader's last word could not stand. We had assumed that Alertmanager
ignores a repeat. It does only while the resolved alerts in a notification are among those of the one before. Over 500 alerts took turns,
so each second brought a different set, and a notification.

| Option | |
|---|---|
| Repeat all of them in one request | Hides it until something else notifies. There is no bound on the request |
| Repeat for a few seconds only | The flood is shorter, and a late stale word stands for 15 minutes |
| **Send it once, and again only if Alertmanager lists it as firing** | Chosen. A new leader already asked for that list once. Now it keeps asking, and the repeats are gone |

A stale alert that is injected by hand lasted 0.90 s, against 0.99 s before (`cargo test --test fleet alertmanager_is_right -- --show-output`).

## What an incident is

[Earlier](pages-on-a-bad-day.md#the-inhibition) we accepted one more page whenever a site went missing in an incident, since the inhibition that
prevented it also muted the next incident. What tells the two apart is whether the partial finding has turned back in between. Alertmanager
cannot know that, so the leader now decides.

- **A finding can come back with nothing recovered.** The site that had the failures goes missing, refills its window, or loses its disk. So a turn
  counts only over the same sites and logs as the finding that was across. Comparing the lists of missing sites is not enough: a site that restarts
  within its lease is left out of a cut without ever being missing.
- **`keep_firing_for` hides when the value came back.** A finding that only it holds across is therefore nothing to turn back from.
- **A partial finding is confirmed.** Resolving it is a false "resolved". Not firing the rule's own alert would leave a FIRING status with no alert of
  its name. Inhibiting that alert fails when the partial finding ends first: it would then notify at the moment of recovery. So it fires with a label, `paged_as`,
  which the example routes drop. Routes that lack that line page twice, and lose nothing.
- **An edit of a rule's labels** resolved the alert and fired another. Open alerts are now found by rule and group, and keep their labels.

The pager sees only changes. At first, if a second site went missing while a finding stayed across, no change said so. A later recovery was then not known to be
over the same sites, and a second incident paged nobody. The leader now restates a partial finding when its sites change.

A day of 600 customers that fail and recover, one that fails later, an edit, a restart of every site, one site that stays down, a failover,
and a second incident gives on-call **5 notifications** (`cargo test --test fleet whole_day -- --show-output`).
Our first version of that day failed, with five more. It "recovered" the customers by adding good requests at other sites, so they were truly across
whenever one of those was away. A partial finding can page for a value that is safe over the whole fleet, and nothing here changes that.

## A storm that grows slowly

That day's 600 customers cross in one batch. [A newcomer's](first-use.md#a-day-on-call) crossed one after another, and the routes notified at each second in
which any did: 22 times in the day. A label on the rule, for a slower route, made that 6. But a rule without it was as loud as before, and with it a lone
customer waited for up to a minute.

**Our first answer gave a false "resolved".** At 5c4e146 the leader labelled the groups that joined a growing storm, for a route that notified once a minute, and it held back the
recoveries of the rest. That kept Alertmanager informed of what fires within 3 s. But Alertmanager keeps a group of alerts for each route, so a storm was two groups with the same
`groupLabels`. [The next newcomer](first-use.md#a-second-day-on-call) let the first 6 customers recover while 200 went on failing, and the notification that had woken on-call resolved.
Our tests had judged each alert's status, and never the notification's. The held recoveries also failed `checks/promises.py --short` in 4 runs of 4, since five groups counted as a storm.

| Option | |
|---|---|
| Keep both routes, and hold one alert of each open while the other has any | It says that a customer fires who has recovered, for as long as the storm lasts |
| An alert about the storm, which inhibits its groups | An inhibited alert's resolution is never notified, and everyone's routes need the inhibition |
| A label on the rule chooses a slower route, as at first | Sound, but a lone customer of that rule waits for up to a minute |
| One route and fixed labels. The leader holds back a large storm's changes, and sends them together | Built at 77c3fb4. It narrows the 3 s for everyone unasked, and whoever can make up failing keys can delay real pages by a minute |
| **The same, only for a rule with the label `updates = "every-minute"`** | Chosen. The default keeps the promise, and is loud |

The first two were weighed only on paper. What is sent takes along all that is held back, with the firing groups first, and nothing is held back once Alertmanager would have no group open.
So it never sees the rule without a firing alert while one fires (`a_storm_is_not_resolved_when_its_first_customers_recover`, which fails with the labels).

| Notifications to on-call, one run each | The leader's label, 5c4e146 | Held back | The default |
|---|--:|--:|--:|
| The day whose 600 customers cross in one batch, without and with `for` | 5 and 5 | 5 and 5 | 5 and 6 |
| The day on which they cross over 24 s and recover over 24 s, with two more incidents | 13 | 12, and 13 in a second run | **48** |
| [The newcomer's day](first-use.md#a-second-day-on-call), with a second storm of 40, for each of its two rules | 25 and 22 | **34 and 21** | not run |

**The aim of 20 notifications in a day is missed by default, and on the newcomer's day also with the label.** The first two rows are `cargo test --test fleet whole_day -- --show-output`, and
the 48 is that test with the label taken off its rule.

The thresholds are judgments, and were not tuned. Below 20 groups every change reaches Alertmanager within the 3 s, so a storm's first 19 groups can cost a notification each.
Each further minute of growth or ebb costs one. The black-box check has no rule with the label.
A storm's first three pauses of 2 s send an update, so that on-call learns its size without waiting a minute. With no limit on those, a group that joined every 3 s would notify every time.

**Ranking a storm swapped two changes of one group.** A commit can hold several findings of a group, and the sort by damage kept them apart only if they were neighbours. The
pager then took the older for the last, and a finding over other sites passed for a turn: a false "resolved", which three seeds of the simulator found. A group's changes are now ranked as one.

## The webhook

Each page waited for a read of the store, to see that its sender still led, and for the write that recorded the page before.

| Option | |
|---|---|
| Many pages to a request | Changes the body that receivers parse, and a failover still repeats the whole request |
| Several requests at once | Would also help a slow receiver, but gives up the order and the rising epochs |
| **One at a time, without waiting for the store** | Chosen. One read serves for 250 ms, which was already the age allowed, and longer for a distant store. Deliveries are recorded behind, at most 1,000 pages behind |

The price is that a failover can repeat up to 1,000 pages, where it repeated one. Some of that is unavoidable: 1,000 pages in 3 s with 140 ms to a write
leave about 50 unrecorded at any moment. A repeat must not undo a later page, so a page waits until the last one of its own alert is recorded.

Seconds from the failure until the receiver has the last of 1,000 pages (`safezone-lab bench-pages --coordinators-apart 70ms`, a release build on four
cores of a busy machine). The first page takes 0.7 to 1.8 s of that, which is mostly the wait for a beat.

| Coordinators apart | 0 ms | 70 ms | 120 ms |
|---|--:|--:|--:|
| fc11f08, one run | 3.5 | 148 | |
| A read serves for 250 ms, at most 250 pages unrecorded (8f8f286, one run of the test profile) | 2.0 | 21.6 | |
| A read serves for four round trips more, six runs | 1.0 to 2.0 | 1.5 to 3.2 | 1.9 to 4.2 |
| **And 1,000 pages unrecorded**, six runs | 0.9 to 1.8 | 1.1 to 1.3 | 1.3 to 2.0 |

We guessed wrong twice. A distant read can be nearly 250 ms old when it comes, which left it almost no time to serve. And a bound of 250 pages made a storm wait
for up to two writes, four times over. The receiver is now the limit: one that takes 10 ms over each page had the last after 13.4 s.

### One rule's flood

There was one queue for a receiver, so junk keys that fired held up every other rule's page. A queue for each rule would need a record of deliveries for each, and
a rule for the epochs across them. Instead a page gets its place as it comes in: the next turn in which its rule has none, and never the head. So there is still one order,
and the number of the last page delivered still says where a new leader goes on. A page that is overtaken takes the epoch of the one before it.

With 9,000 keys firing and a receiver that takes 1.5 ms over each page, another rule's page came 13.7 s after its failure at 1fcd747 (one run), and now after 0.13 to 0.17 s (three runs).

In those three runs the leader was then killed in the flood, and one page came twice each time. The bound of 1,000 is reached only by a leader that can read the store and not write it.
No design has neither repeats nor losses without the receiver's help, so the `id` stays the remedy.

## Whom to blame

Pages named the five sites that moved a value most. When a failure is the same everywhere, those are the busiest or the unluckiest.
A ratio alone does not tell: at 6% and 20 requests a site, three failures are twice the rate, and one site in nine has that many. So a share of failures must also pass a
G-test, at 1 in 100 over all sites. In 200 trials of each kind (`cargo test -p safezone-notify chance_seldom -- --nocapture`):

| Sites | Requests at each | 6% everywhere: some site is blamed | 90% at one site, 5% elsewhere: some site is blamed |
|--:|--:|--:|--:|
| 3 | 100 | 0 | 200 |
| 12 | 20 | 0 | 200 |
| 12 | 1,000 | 0 | 200 |
| 800 | 5 | 0 | 127 |
| 800 | 50 | 0 | 200 |

Other statistics have no such test. They need a difference of a quarter, and either 30 records or that the rest are not across. Those are judgments,
and were not tuned.

Storing the value of the other sites with each mover took a storm's commit from under 130 bytes a group to 146. For groups it follows from
how far the site moved the value, so it is left out, and a group takes 124.

Alertmanager sorts a notification's alerts by their labels, and its templates cannot sort. So the order by damage is one annotation, `storm`, on every alert of the storm.
It goes by the leader's latest counts, since in a gradual failure every group is just over the limit when it fires. New counts go with the ordinary repeats, and notify nobody.
