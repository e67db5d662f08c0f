# Judges that excuse less

[The guarantees](../docs/guarantees.md) say that the checker allows only what they list. The outside review of ff81bee6 found excuses that they do not list, most of them added after a seed had failed.
Each was taken out or narrowed, and then the first seeds and all 565 saved plans were run again.

| The excuse | Now |
|---|---|
| With over four sites absent, any replacing page passed, and no failure elsewhere was owed one | Gone. The ways to choose the holders are sampled |
| With over three sites in doubt, no side was owed | Gone, in the same way, and from the guarantees too |
| A page could resolve without the last sums of a site that had under 60% of its failure | Gone. Every site that the opening cut had counts with its last sums, through takeovers and edits |
| A page may wait for absent sites with 30% of its failure, or 2% if their last sums may be lost | Kept, and now published. The guarantees let a page wait for any site that may be at fault, and these numbers can only demand a resolution |
| A held incident's first page could come at any time | It is due within 3 s of the firing, unless the store or the majority was lost |
| A silence of under a second could break a wait if the site was reported missing | Gone |
| Any failure that met a holder's return could count as a relapse | Only if that holder was failing, and the value was across before the others took it there |
| After most clocks were wrong, eight kinds of verdict were dropped to the end of the run | Only until 3 s after the fleet's time last moved. The rest of the run is judged again, with every clock shifted to that time |
| With sampled keys, a rule could fire with no firing key, and never owed SAFE | Clients keep every change of every key, and the rule must agree with those. The keys outside the sample are still not judged themselves, since no oracle can hold them |
| Any two losses of coordinators within 3 s excused 3 s | Only if one of them led then, or within those 3 s. Runs of real processes do not record who led, and keep the wider rule, which the guarantees list |
| `every_key.py` owed no page while the coordinators were starved | Pages are owed then too, and one that is a lease late is reported as that |
| Under packet loss, an old status that is served for under a lease only joins the 1% | Kept, as the guarantees say. A sweep now counts those apart from the 503s |
| A disk that hangs for over a second excuses lateness until its site's lease ends | Kept, as the guarantees say: it counts as a silent site |
| The simulator charges no time for a step | Kept. `crates/protocol/tests/stories/work.rs` counts the work of each input and step |

## Pages that part from their status

[A review](review-of-tests-changed-after-93567dac.md) found that the fixes after 93567dac had given the checker wider excuses than the guarantees have. The tests of these rows are in `sim/tests/parted.rs` and `sim/invariants.rs`.

| The excuse | Now |
|---|---|
| A page that was once withheld or kept could stay so | It must follow within its wait and deadline after the last tick that had a cause. A lease later it is wrong |
| Any absence counted as missed records | Only a restart does, which the record now lists, and for a lease and 3 s after the site can be heard. Runs of real processes list none, and so excuse none |
| Any formula of totals could wait for refused records | Only one that is across with no records, or that is compared with its past |
| A refusal, or records without keys, excused a page for as long as they lasted | The guess drains after two minutes. It uses the sums from around the gap's start, and not the most that the site ever had |
| One record without a key counted at every site | Such records count at their own site, if no record with a key comes between them. They count at all sites only while no record of the rule has a key |
| SAFE could keep an incident while any site had leave, or if the product said that it was kept | Its own cut must leave out a site, or have one whose leave fell in an incident that was held already |

The check of owed pages had a second excuse for refusals, which filled any formula without end. Two of the new tests still passed a missing page until that went too.
A first try counted records without keys only at their own site. The plan `new-site-ends-blindness` then failed, and the product was right: when no record has a key, a silent customer's may be among them at any site.
A second try took a gap's earlier sums only from around its start. Seed 137 then failed, since a window with an offset meets the gap that much later.

The checker accepts two things that it did not, both only beside a site on maintenance. FIRING may precede its page by the page's own `for`, and a status's `for` may count that site's records in the window.
A review found the first form of each too wide: one also held after refusals and restarts, and the other counted last sums that had left the window.
It still allows a second `for` after refused records, which the guarantees no longer do. It also counts records without keys whether or not their field is required.

## Sampling

A sample of subsets can accuse a product that is right: all of the sampled ones may be across, and the one that it really had may not be.
So the sample always has the subsets that statuses name in `missing_sites`, `excluded_sites` and `waiting_for`, beside none, all and each half.
Those can only choose among the sites that a fault has put in doubt, so they allow nothing that trying every subset would not.

## Two wrong tries at the returning holder

- With that excuse taken out altogether, the plan `stand-in-lacks-records-that-were-refused` failed. Its holder had come back failing, so the incident was rightly open again long before the others crossed.
- Seed 6100000008 of `--gaps` then failed. Its holder was back and well, and a new failure came during `keep_firing_for`. That joins the two by design, since the incident no longer waits for any site.

What still fails is [a bug](bugs/returning-holder-swallows-a-failure.md).

## The rate of late changes

One summary said that 50400% of the changes were late: 1,008 of 2. A change counted as due only if a value had crossed, but as late also if a key's UNCERTAIN had ended late.
Each miss now counts as a change that fell due. Such changes still do not count when they are in time, so the rate errs on the high side.
