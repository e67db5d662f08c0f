# The seeds that are only late

**The problem.** About one fresh seed in 1,100 was late with no packet loss and no full line. The aim is ten in a million. They had been counted, and seldom read.

**The method** is that of [the wrong answers](triage.md): shrink every seed, group the plans by cause, and sweep fresh seeds after each mending. All are under the shipped policy.

| Sweep | Seeds | At | Wrong | Late |
|---|---|---|--:|--:|
| A | 47000000..47012000 | f6a0d66 | 1 | 12 |
| B | 47200000..47212000, `--without customers,bounds` | the first draft of the majority rule, with [one rule for missing sites](missing-sites.md) | 0 | 11 |
| C | 47300000..47310000 | the majority rule as it landed, with the same | 2 | 7 |
| D | 47400000..47412000 | a2507e8 | 0 | 7 |

That is one in 1,000 before, and one in 1,700 after, which so few seeds can hardly tell apart. The aim is still sixty times lower. What is left is mostly about keys that are not watched.

## By cause

"Mended" means that the shrunk plan passes 12 timings, where it had failed some. The rest were still open when they were read.

| Cause | Seeds | |
|---|---|---|
| Long names overfill a report, and an old key is put off with them | A: 47001571, 47010078 | [Mended](large-updates.md#the-other-direction) |
| A site ignores a large order that a probe has overtaken (wrong) | A: 47007711 | [Mended](large-updates.md#the-other-direction) |
| A site that returns sends a stale start of its stream, and is lost again every 1.4 s | C: 47305205 | Mended |
| A lookup in another region is answered from an old view | C: 47301832 | Mended |
| A site is lost, and a keyed rule says UNCERTAIN only with its partial findings. Those wait for a slow rule's next sums, or for many tiny queries | A: 47004242, 47005196, 47009972, 47010342. B: 47200579, 47203871 | UNCERTAIN needs no cut, and could be published first |
| An old disk gets its new log id only when a majority is back, and the window of doubt runs from then | B: 47200107, 47201299, 47202640, 47207631. C: 47303605 | The guarantees allow it, and the checker did not |
| With tiny bounds, the leader gives up an old key | A: 47000936, 47011666. C: 47302576. D: 47400752, 47411663 | After a failover or a short cut, the queries are too small to catch up in time. 47302576 was not read |
| A rule goes on saying that keys are not watched, after an edit or a restart | D: 47403325, 47404393, 47406610 | Shrunk, and not traced |
| A group that was UNCERTAIN while a site turned its records away stays so long afterward | D: 47400802, 47408565 | Probably it is held until its `for` is over, although it never fired. Not confirmed |
| The leader is lost while a standby is cut off from the store | B: 47200255, 47206050. C: 47305936, 47300127 | Nobody leads, though a majority is in touch |
| A label leaves a region with only a site that is on maintenance | B: 47202023. C: 47307052 | The rule is UNCERTAIN, and the checker wants it whole |
| Coordinators without a majority take the lead from each other, or nobody takes it | A: 47001695, 47007983 | From before the majority rule |
| A lone coordinator starts on a wrong clock | A: 47008686. B: 47209847 | |
| A new leader does not know that a rule was blind, or had just stopped being so | A: 47001732. C: 47309547 (wrong) | |
| A site restarts beside a duplicate, and the leader is lost | B: 47211057 | Neither process can be believed, and the new leader waits 1.4 s for one |
| The store forgets an alert while no majority is up, and its `for` starts again (wrong) | C: 47308702 | The guarantees allow it, and the checker did not |

## Wrong guesses

- **That leases and identity would be the largest class.** They had been, in wrong answers. Of these 40 seeds, one is late for their sake alone.
- **That the keys which were put off were too new.** They were the oldest at their site. The report was cut down by a count of statements, as if all were the same size.
