# A lone coordinator that starts on a slow clock sets back sites that have restarted

**Fixed.** In a tie between a coordinator and the one site that it hears, the later clock wins if it is at most a minute ahead. In a larger fleet the coordinator only borrows that time, and sets no clock until it has heard a second site.
The plans `978000389` and `slow-coordinator-sets-back-its-only-site` pass, and so does `90121298`, which the third attempt below broke: that attempt led on the coordinator's own time, on which the site could not report.

This takes back the objection to the second attempt. The two nodes still cannot tell a slow coordinator from a fast site, and either choice leaves the fleet's time 10 s off in one of those worlds, for equally long.
But only the earlier time also costs 10 s without a report. The special case for a step of the wall clock after the start is covered by the same rule, and is gone.
A coordinator that is over a minute slow, and yet ahead of its store, still wins the tie.

## Before that

**It was open.**

Found by a sweep of the simulator.

**How it shows.** In seed 978000389, both sites restart with nobody to ask for the time, and the lone coordinator then starts on a clock that is 10 s slow. It hears one site first.
Every rule is UNCERTAIN for missing sites for 9.5 s too long, and an alert that is due then is as late. Afterward the fleet's time is 10 s behind, and it gains only a millisecond in a second.
When the traffic ends, the checker also finds the last status, SAFE or FIRING, served for 2 to 3 s after the window should be empty. That was not traced separately.

**The cause.** The coordinator and the one site that it hears disagree, and neither has kept the fleet's time. The coordinator's clock is not behind its store, so it wins the tie (`break_tie`, or `take_time` in a fleet of one site).
That time is then the fleet's, and each site is set back to it. A site has nothing new to report until its clock has passed the ticks that it has already sealed, so it is missing for about as long as the clock was slow.

**What was tried.**

- A coordinator that sees its own clock step back now takes its only site's time. That [fixed](clock-step-at-a-start-sets-back-the-only-site.md) one case, but here the step comes before the start.
- In a fleet of one site, the later clock was made to win, if it is at most a minute ahead. The plan with one site then passes, and no saved plan fails. But a site that starts 10 s fast then puts the fleet's time 10 s ahead,
  which takes hours to undo. The two nodes cannot tell the cases apart, so this was not kept.
- In a larger fleet, the coordinator was made to lead on its own time without setting any clock, until it hears a second site. The seed then passes, as do 1,500 others.
  But the plan `90121298` fails: a site is missing for 3.1 s too long. So this was not kept either.

**What is left to try.** Combine that last change with letting the one site report on the coordinator's time meanwhile. Or let the coordinator step forward as soon as most sites' wall clocks are seen to be ahead of it.

**What to do meanwhile.** Have the coordinator's service wait until its machine's clock is synchronized.

**The tests.** The plans `978000389` and `slow-coordinator-sets-back-its-only-site`, which are marked as known failures.
