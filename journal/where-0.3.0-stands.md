# Where 0.3.0 stands

**The target is missed.** A million customers under ten rules at 800 sites are answered in time while the fleet is calm, and not through a failover or a restart of every site.
Pairs, queries and distinct counts are in the product. This entry follows [the five redesigns](five-redesigns.md), and replaces its table of misses.

## A decision: merge everything first

Five finished lines of work lay outside the product, and none had run beside another: two mends of pairs, six mends of pages, asking ahead, a stricter checker, and distinct counts.

| Way | |
|---|---|
| Test and merge each in turn | Not taken. Each turn costs a run of the whole suite, and the folders of the protocol could not be laid out until the last had gone in |
| Leave distinct counts out | Not taken. They touch 163 files, so that layout would have stranded them |
| **Merge all at once, and finish them on the merged code** | Two source files had conflicts. Every saved plan and story passed as merged. Four tests failed on a starved machine, and passed alone |

The price is that no figure tells those five apart, beyond what each entry had measured before.

## What is missed

| Work | The miss |
|---|---|
| [The nine rules](checker-after-the-merge.md) | 15 of 3,700 fresh seeds were wrong, and nine still are. On 800 plans there are more false, missed, late and stuck pages than in 0.2.0, and far fewer that repeat or end early. [A site that is lost with the leader](outside-check-of-0.3.0.md#what-broke) can cause a false page, as it could in 0.2.0 |
| [Takeovers](every-site-restarts.md) | At the target, rules had no answer for 7 s on fast hosts and 70 s on slow ones. **The last mend, `ac4618de`, has run there only on the slow ones, so it is not cleared of harm.** A restart of every site overloads the leader. A full site can still page a healthy customer, and that has had no fix |
| [Silence and storms](goals-for-silence-and-storms.md) | Eight of ten goals are missed, and several figures are worse than in 0.2.0 for no known reason. No new speed work was begun on them, since wrong answers still had fixes to try |
| [Pairs](pairs.md) | A calm pair that is far from the leader was missing for up to 0.72 s in 4 of 60 simulated pauses. One run of six had 2.1 times a lone site's p99. With two bad disks, a pair [once lost 34 batches, and reported it](outside-check-of-0.3.0.md#what-broke) |
| [Queries](query-faults.md#what-is-left) | Large answers can make an alert late on a narrow line, and that has had no fix. A top ten from a full log takes 2.4 to 2.8 s on four cores |
| [Distinct counts](distinct-counts.md) | Ten customers that cross 10,000 together take 3.0 s, and 100 take 4.8 s. The bytes are a tenth of the rival's once both run, or with both starts counted. They are 1/5.6 if only our start counts |
| [The manual](shorter-manual.md) | It is under 50,000 words. Nobody has shown that it lost no fact, and much of the page of performance is still of 0.2.0, as it says |
| [The layout](layout-of-the-protocol.md) | 27 names of types are still shared. Files within a crate still have 18 circles, and the tests on real processes still have fixed sleeps |

## What was run

The whole suite and both black-box checks passed at `01b79d19`, in a fresh clone: 2,868 tests, in 35 minutes on a machine that had other work. The product has not changed since. The simulator's checker has, by one mend.

A second run, at `ce09c6ea`, failed `a_reference_that_reaches_only_half_of_the_sites_hides_no_crossing`, and so did 2 of 24 repeats. Every promise had held. The test assumed that the leader's first order is a reference, which nothing promises, and it was sometimes an order of 8 bytes.
That is probably a poll, and we did not find whether it has become more common. The test now stages the flood up to three times, judges every staging, and still needs a torn reference to pass. It passed 36 of 36 runs, two of them at the second staging.
A second reader found it as strict about the promises. It no longer notices if references merely come first less often.

Of the review's 232 scripts, 230 are closed at `89b6f889`. One of those first failed to start, since the shorter manual had renamed a heading that it reads, and the heading is back.
The other two are the cases of `restore_resolves_a_firing_page`, which [fail by design](generations.md). Their mended copy was not run again.

[The outside check](outside-check-of-0.3.0.md) of that build found the upgrade from 0.2.0 clean. Many of its trials failed on starved cores, and most of those held on one quieter run. `lone-short` failed both times: after a wiped store, a rule was FIRING for up to 2.6 s before its incident opened.

Most of the checker's changes in [its second reading](checker-after-the-merge.md) have had no second reader themselves. Four changes of wording in statuses and pages (`98eb0467`) have no test.

## What to do next

1. Run the target twice on the same hosts, with and without `ac4618de`.
2. Mend [the overload in a restart](bugs/restarts-of-many-sites-overload-the-leader.md). `e7df2c72` is one unmeasured attempt, which is kept in the history and is not in the product.
3. Trace the plans in which the nine rules miss pages that 0.2.0 gave, and the nine wrong seeds.
4. Have a new leader know how old its stored last words are.
5. Let a query's answers grow with what the line has carried.
