# A kernel that alone can say SAFE

**The problem.** At 25d0f9c the one invariant, "every beat is proved or cut", was a comment, and the planner was trusted to keep it. It did
not. `last_cut` was set when a cut was *started*, so after a clock step a cut for a far tick stood in for every beat up to it, and a lone
leader served SAFE for 53 s at 50 times the limit. Why SAFE could be trusted spanned about 15 files, and nothing was asserted.

**The choice.** Make the invariant data. `covered_through` moves only on a completed cut or a proof, and the read lease ends a deadline
after it. [docs/internals/safety.md](../docs/internals/safety.md) has the argument. The options below were weighed on paper unless they have figures.

| Question | Chosen | Not chosen |
|---|---|---|
| How does the policy act? | It gets `&Monitor` and returns `Advice` | Letting it call the kernel, as before. Then no test can stand a random policy in its place |
| What if it does nothing? | The kernel cuts by itself 350 ms after an uncovered tick | Only answering 503. That is as safe, but one mistake in the policy would then be an outage |
| When does silence count as proof? | At once, and a late report takes the proof back | After waiting for stragglers. No wait is long enough for a report that goes through a standby, so taking back is needed anyway |
| What is a poll? | A cut that not everyone was asked for. One type holds both | A type of its own. A poll that grows into a cut would then ask sites twice |
| What carries a floor? | The sample that it is measured from | A list of its own, which sent the same sums twice |
| Whose plan version? | Each site confirms the last one sent to *it* | One for the fleet. A poll of ten sites would then make 790 look behind |

## Waits while sites are missing

Some site is away most of the time, so a wait that starts again with every spell of UNCERTAIN would seldom end. Three rules were considered.

| While a site is missing, the wait | Goes wrong when |
|---|---|
| ends at any partial finding that is not across | the missing site is the one with the errors |
| always goes on | the sites at hand clearly recover, and the alert then fires the moment that the last site returns |
| **ends only if the same sites turn back** | the value dips at the missing site alone, which nobody can see |

A partial finding may also *start* a wait toward firing. Otherwise an incident that began during a spell would page, resolve when the site
returned, and page again a `for` later. It never starts a wait toward recovery.

That last choice let `for` fire early, and [has been replaced](one-kernel.md#waits).

## A site that keeps dropping out

Each return to SAFE costs a cut, so SAFE used to be held back for 45 s after a site's third loss. That was an exception to two promises, and
without it `flapping` cost 0.181 messages per site per second, not 0.119. Now the floors of all the sites, the returned one included, prove that
the value is still on the safe side, and SAFE rests on the last whole cut again. `flapping` stays at 0.119, and the exception is gone. The price is that
such a status names a cut that may be minutes old. A first or second return still takes a fresh one.

## What went wrong

- **The first assertion fired within 100 seeds**: a tick was covered that had not ended, since the leader's clock had been set back. The old code
  carried on in that state. The kernel now drops its cover and its cut.
- **A proof on a void cut started a wait** (seed 2007963). A later cut at an earlier tick then could not end it, and a partial finding was on the wrong
  side for 33 ms. The missing rule was that a void cut says nothing, so neither can a proof that keeps its side.
- **Taking a proof back broke the next one.** A proof may move the cover by only one beat. An alarm just before a beat took the last proof back, and the
  next beat was then two away, so 50 rules resynced at once. Nothing was wrong, so no test failed: it showed as 0.46 messages in place of 0.21.
- **Two cuts were judged in one step** (seed 3044169). The first made a rule with `recover_at` fire, and the second was published: FIRING, at a value that
  had never been seen to cross. A cut that moves the limit in force is now published before the next is judged.
- **One read lease for all rules** made a new leader wait for its slowest site before it served anything, so a region whose own sites had all answered got
  its alert late (seed 3016060). A rule that has no status yet is now left out of the lease.

## A hostile reading

Someone who had not written the kernel then read it against the promises, and wrote each suspicion as a [story](../crates/protocol/tests/stories).
These were faults. Most need a slow rule, an unusual lease, or two things to go wrong within a few hundred milliseconds.

| What happened | The cause, now mended |
|---|---|
| A beat was proved safe while the value was across | A site that lacked the tick sent zeros in its place, and the proof took them for its sums |
| A rule with `for = "2m"` fired 27 s after a dip | The leader stored that a tick was proved, and died before it could act on the report that said otherwise. Its successor now cuts that tick too |
| A rule with `for = "1m"` fired 18 s late | A site lacked a judged tick, the cut was void, and the next one was over a lease after the last finding |
| `keep_firing_for` started again under a lease of 1 s | A pause of 0.9 s and a beat are longer than that lease |
| A healthy fleet was UNCERTAIN under a lease of a minute | Sites kept 39 s of beats, and the last judged tick was older |
| A site changed its floors with nobody waiting for them | It renewed them in its answer to a stray probe. Only the loss of that answer would have done harm |
| A deposed leader confirmed a report that was meant for its successor | It confirmed any report that did not follow its own plan |
| A new label interrupted a grouped rule's partial finding | The rule's own status did not wait for the new cut, as its groups' do |

Forged sums, ticks and floors tripped no assertion. Two things were left as they are. A value that is undefined for a moment counts as not across, so it
ends a wait. And a wait goes on for as long as the site that caused it is missing, so the alert can fire at the first cut after that site returns.

## Size

The files that docs/internals/safety.md names hold about 800 lines without comments. The crate as a whole did not shrink, though that was the aim. It has about three times
the lines and twice the constants that it had at 25d0f9c, since it took on keyed rules, the fleet's time, screening of sites and a wire format of its own.
