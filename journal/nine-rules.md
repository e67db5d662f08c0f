# Nine rules decide every page

**The problem.** At b222729a the promise was "one incident is one page, whichever sites are missing". No machine can keep it, since a dead site and one that is cut off look alike.
So each hunt found new cases, and each fix added a share of blame or a timer: a tenth of the move, a third, a half, three quarters, a second after a restart, a lease after a return.
48 known issues were false or mistimed pages, and nobody could say from the manual when a page would come.

## What we considered

| Way | |
|---|---|
| Go on mending cases | Most fixes had made a twin, as [the files of the bugs](bugs/short-absence-pages-a-failing-customer-again.md) show |
| Page by the records at hand alone | Not built. Every restart of a large site pages a low total, and ends the page of its own failure |
| Never open or end a page while a site is unseen | Not built. In a fleet of 800 some site always is |
| **A seen and a filled value, and [nine rules](../docs/paging.md#the-rules)** | One setting, `unseen_for`, and a ticket for each crossing that may not page. Where two histories look alike, [one bias is stated](../docs/guarantees.md#the-biases) |

The machine and the simulator's checker have different authors, and the checker's had only the rules.
The switch removed 3,434 lines of the kernel and added 2,349, apart from the search. The module that decides has about 1,400. 19 stories that were expected to fail now pass.

## Where the rules were silent

| Question | What we took | Why |
|---|---|---|
| Does a status allow for maintenance and holes? | No. The same function runs twice, and a page opens only while its status fires | FIRING must stay exact over the input that counts. This replaces Withheld and Kept |
| When does a wait of `for` begin? | When both values are across. It goes on by the filled value | A failing site's restart must not start it again, and a last word alone must not begin one |
| How does the leader know that the others were across, or back, "just before" a site left? | It decides at the first cut that lacks the site, and stores that verdict | It has no sums of most keys at earlier ticks. A verdict outlives an edit or a takeover, where sums do not |
| Is a site that leaves just as the value recovers at fault? | Not if the value is back with its last sums, and was not back without them | Often only the recovery has asked for the cut that finds it missing |
| What if a takeover loses the word that holds a page? | The site counts as having taken the failure with it | Otherwise a takeover would end the page |
| What is the last word of a site that already had a hole? | Its sums, filled by its older word or floor, or else stretched | A second restart would otherwise replace a whole window by an empty one |
| Does a site with no room for a key explain its crossing? | Only while the records that it can have turned away could take the value back | Otherwise any flood would put off every page by `unseen_for` |

The second of grace after a site's start is deleted. Sites report their downtime as a hole, and so carry the fact that it guessed.

## The search

`monitor/pages/tests` has the rules again, for three sites in whole steps, and shares no code with the machine. It visits every state that can be reached. At each step one site may fail or recover, and one may go missing, get a hole,
leave on maintenance or return, or else a new leader takes over from the stored state, with or without the last words. It does so for a high total, a low total and a mean, each with and without `for`, `keep_firing_for`, `recover_at` and `resolve_on_partial`.
From every state it checks that a lasting crossing gets a page or a ticket, and that the plain rule holds once all sites are back.

By default two of the three sites may become unseen, which gives some 5,000 to 21,000 states for each setting of a total. `SAFEZONE_EXHAUSTIVE=1` lets all three, which gave 100,000 to 340,000 for the settings with no waits. The others have not been run so.
Most differences were faults of the model. One of the machine's took eight steps: beside a site on maintenance, a status's wait went on by the last word of a site that the incident was held for.

The model has the machine's author, so it shows slips and not misreadings. It has no keys, floors or windows that drain. The stories and the simulator have those.

## Wrong guesses

- That a site which has returned could stay in the total that a later last word is compared with. Its return then looked like a fall of the others, and ended another site's word.
- That a last word could take its site's latest gaps. It needs those of the sums that it was made of.
- That sums are always a better word than a floor. A site that came back with an empty window replaced its floor by zeros, and a healthy customer paged.
- That a new incident could be judged without every site that had lacked something. After a rolling restart that was all of them, or the rest were across by themselves, and a return replaced its own page.
- That the last cut says what the others had as a site left. For a key that floors prove, it may be the cut of the opening.
- That a site's absence has one start. One that leaves with a hole has two, and by the first its part seemed to have gone from the sites at hand.
- That rule 2 would keep [two short failures](bugs/maintenance-restarts-a-wait.md) from joining into one `for`. It does not, and that is now a bias.

## Still data beside sites that have restarted

On real processes, pages went on moving while the data stood still, in 10 of 16 runs, although the simulator's `--still` passed. Its sites reported no downtime then. A real site does, and with no further batch that hole grows for two minutes.
A line for each finding, with every absent site's word and weight, showed three causes in minutes.

| Cause | Fix | Not taken |
|---|---|---|
| A word with a hole took the keys that its site had not been asked for to have no records, and filled in a few hundredths of their older sums. Those then hid the floor that proved the key | Such a key keeps what was last known of it | |
| An older floor replaced newer sums or a newer floor, though the hole was a hundredth of the window | It fills the hole, as older sums do | |
| The holes of healthy sites, once filled, took the value back while a failing site was missing | A page ends only if its status could. That mirrors its opening | Filling no more than a site is short of its word. It is exact on still data, but fills nothing of a past window once traffic has grown |

With the first and third mended, 1 of 10 runs failed, and with all three none of 9.

## Other wrong pages, and what mended them

| It showed as | Cause | Fix |
|---|---|---|
| A page resolved as its failing server, with half of a site's traffic, went dark | Half of the site's last word has half of the failure | Rule 6 takes in a site with such a hole, if the others were back without it as the hole began. The first try took in every growing hole. A page then stayed held while every site's disk was full, and for a bystander, since the failing site was not in its total |
| A held page swallowed a failure that grew slowly beside a dead bystander | Any crossing that was not yet a new page passed for the old failure | The page goes on only once one of its sites is at hand. The first try held the status too, whose partial finding was then null for 20 s |
| A failing site paged again as it refilled its window | The page was held for a bystander that had just left, and no longer for the closed hole that kept it open | The list is narrowed only if the rest are back |
| A low total paged as a silent site's maintenance began | A departure is dated a tick earlier than a leave, so one that followed the leave by 20 ms seemed to come before it | The same tick counts as after |

The module had passed 1,500 lines by seven. Stretching a stored word after an edit of the window moved to the code that recalls it, which takes nothing out of the product.

A new rule, an edit of the value and a restore all lose what the other sites had as a site left, and sites keep only three beats. So a failure that began later waits for that site too. Paging at once would page every low total that is added during a restart, so this is [a bias](../docs/guarantees.md#the-biases).

## Tests that were replaced

Stories that rested on shares of blame, on Withheld and Kept, or on the chance in a new rule's first records now expect what the rules give. Those that restart a site now report its downtime as a hole, as a real site does, and keep their assertions.
Two are looser. A dead witness's floor now drains with its window, so its key's page comes later. And the property of refused input excuses a mean while it has gaps, since rule 1 fills means too.
