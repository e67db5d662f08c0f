# Accepting a loss

**The problem.** A reimaged site kept a 30-day rule UNCERTAIN for 30 days. Only retiring it helped, since its name brought the loss back with it.

| Question | Considered | Chosen |
|---|---|---|
| What is accepted? | All input up to now. That would also excuse damage that nobody has seen yet, and cuts would name a gap that is too long | The last tick that the leader or the site knows to be lost. With none, the call is refused |
| Where is it kept? | In the site's high-water mark, which has no version and no author | In the fleet, by the version that accepted it. So it is an edit like any other, and a cut from before it goes on reading the same |
| Who drops the gap? | The leader alone. It would have to filter reports, samples and the windows inside keyed updates | The site, in the one place where it lists gaps. It is told as it is told of the loss, for as long as it reports one that has been accepted |

A store that loses this edit doubts the site again if its mark has the loss, which is the safe side.
The test is `an_accepted_loss_is_named_in_cuts_outlasts_restarts_and_excuses_no_later_loss`.
