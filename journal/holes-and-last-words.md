# What a hole or a departure costs

**The problem.** A restart or a pause of a few seconds gives a site a hole for as long as its longest window. The outside review of a8ed07c0 found that the leader then paid sites × keys, twice over:
once to take down last words, and again in every round to judge with them. In its benchmark of the leader, a pause of all 400 sites for 5 s left rules without a status for about a minute.

**The least that it could cost.** A site that leaves has to be read once, which is its own statements. A key whose value is far from its limit needs nothing of any single site.

All figures here are from single runs of that benchmark, on a machine whose other cores were busy with builds. The leader had one core. Trust its processor seconds more than its silences.

## The result

| 200 sites, 40,000 customers, ten rules | Before | After the first five changes |
|---|--:|--:|
| A pause of all sites for 5 s, after a storm: the quick rule has no status for, s | 14.3 | 2.5 |
| … late crossings | 3 of 22 | 0 of 19 |
| … the leader's memory, from 810 MiB before the pause | 1,305 | 1,028 |
| … its processor seconds in those 63 s, of which 17 are a calm fleet's | 43.5 | 37.0 |

The 2.5 s that are left are two waits of 1.4 s, since the pause caught some sites before their update and the rest after it.

## What each change gains

The builds were too dear to time each change in a run of its own. So these are the seconds of the functions that each one removes, or else the review's trial of the same change at 400 sites.

| Change | What it cost before | Gain |
|---|---|---|
| Copies of a scope share the gaps | rules² × holes, in each step while sites return | 9.1 s to 1.0 in the review's restart. Here, allocating took 17 of a restart's 73 s before |
| A restarted site's briefing is found once in a round | restarted sites × pushed keys | 7.9 s to 0.8 in the review's restart |
| Sites that leave together share their keys of note, and take no rows of zeros | sites × keys of note | Tallies in the pause fell from 1.4 s to 0.3, and its memory from 490 MiB to 220 |
| A site that returns with a hole is not asked again for the word that it left | a second word, which the kernel threw away | Half of all words. They were taken just as the leader had every site's backlog to read |
| Keys are judged by a range | pending keys × holes, in each round | 400 looks at sites for each such key, or more, became none |
| A scope shares each site's list of gaps, and lists apart those that forbid SAFE | rules × holes every 30 ms, and again in each step | 4.3 of a restart's 90 s at 280 sites were the copying |
| A key's verdicts look up each word once | four searches for each site and key | The searches were 0.7 of the 1.25 s that verdicts took in the pause |
| A key that crosses passes over no site that it has been settled without | every absent site, for each key of a storm | Beside 680 absent sites, such a key was charged 178 looks, and now 8 |
| Returned sites are taken out of the others' totals together | kept words × dropped words × keys, under a total that fires on silence | Not measured: the benchmark has no such rule |

## Ranges

Rule 1 of [paging](../docs/paging.md) adds a part of each last word, or stretches a site's own sums, and which of those it does depends on the key. But no choice adds more than the site's weight allows.
So each sum of a key has a least and a most, and the margins are concave, so the corners of that box decide. A key whose box spans its limit is filled site by site as before, and a property test compares the two ways.

A range is of the unrounded value, which is what the documents give. The long way rounds each site's part to whole records, so the two can differ for a key within a few records of its limit.

| Option | Why not |
|---|---|
| One exact weighted sum for each key, kept up as holes open and slide | Each changed row would have to be weighted as it is entered, and every row again while a hole slides out of a window. That is paid for all keys, and only pending ones gain |
| An index of all words by key, kept up as words come and go | It costs each word's rows three times: as its site leaves, returns and is back. On paper that is 0.7 s in the pause above. Going through the words for each slice took 0.08 s |
| A word that is the site's frozen page of the book | The words of a site that leaves again with a hole would form a chain, to be worked through at each look. Reading the page once takes 0.3 µs for each statement, mostly while the leader has nothing else to do |
| Giving no verdicts in a round that has no site | It would spare the largest cost that is left, but changes rule 6: a page would wait for half of the sites that are *still* away |

None of those was built.

**What was wrong at first.** Before ranges, one site with a long hole made the shortcut useless for every key, since it went by the longest. Now the few that lack over twice as much as the median are looked up one by one.

## What still costs keys × sites

- **A key that crosses or recovers just after sites have left** gives each of them a verdict, and a page that they hold lists them. That is once for each change, and slices are charged for it.
- **The words are gone through once for each slice that has pending keys**, at about 10 ns for each row. A word lasts while its site is away and for a lease after, or for as long as its hole is over a tenth of a window.
- **A key within the holes' share of its limit** is filled site by site.
- **Under a rule whose sums are not all counts**, such as `mean(latency)`, so is every pending key while any site has a hole. Its range needs the negative sums among its parts, which the prover does not give yet.

## What stands in the way at the target

In a run of 800 sites and a million customers with the first five changes, 20 sites restarted every 8 s. Words and judging were then about 2% of the leader's samples, but slow rules still lapsed for 7 to 16 s, and one for 70.

That rule's rounds took 14 to 18 s, and the sites of one round changed about three times. After each change the round waited 2 to 5 s for the leader. By reading, that is to count the sites in or out and judge every bucket again. The sites that left had also lent for 20,000 keys, which took five or six steps to settle.
Two things have not been tried: judging again only the buckets that are pushed, open or firing, and letting a slow round end over the sites that it began with.
