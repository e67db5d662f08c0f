# A jammed site holds up a lone coordinator that starts on a wrong clock

**Fixed.** It was 1.7 s late.

Found by a sweep of the simulator.

**How it showed.** In seed 900003299, a lone coordinator started with a clock that was 2 s ahead. It heard three sites, of which one had a jammed link. It served nothing for 4 s.

**The cause.** With its own clock outvoted, a majority needed all three sites. The jammed one's readings were too slow to confirm any time, and moved the clock only as far as their loose bounds allowed.

**What is mended.** After the first second, if two nodes have given precise readings, one whose exchange was too slow has no vote. The plan `900003299` shows that.

**What was left.** Setting the clock took 2 s and begins a new term, whose first cut waits another second for the jammed site. The plan `lone-coordinator-waits-for-a-jammed-site` shows that.
The cut cannot begin sooner, since the sites would be asked for ticks that have not ended.

**A second attempt.** The new term now carries the old one's wait over, and gives such a site 0.7 s and not 1.4. That mends the timing that showed it. Of 300 timings the first that fails is now the 57th, for the other cause:
the jammed site's readings take 3.5 s to set the clock, and UNCERTAIN is 0.9 s late.

**Review.** Slow sites lost their votes even against a time that their readings ruled out. One quick site that shared the coordinator's wrong clock, or lied, could then set the fleet's time an hour wrong against any number of them.
A slow site now gives up its vote only if two precise readings agree with it. `slow_sites_still_outvote_a_time_that_they_rule_out` shows that.

**The fix.** The jammed site's first echo took those 3.5 s, and a reading with no echo always kept its vote. It now keeps it only while the sites with precise readings are not most of those heard.
The plan passes under 300 timings.
