# Planted bugs

**The problem.** A test that cannot fail is worth nothing, so `scripts/plant-bugs.py` puts 18 bugs into a copy of the source and expects each to be caught. It compiled
the copy afresh for each bug, which took so long that it was seldom run. When we ran it, 17 were caught. The miss was the worst kind of bug: a leader that trusts floors
stated under an old reference, and so serves SAFE during a crossing.

**Why it escaped.** Its test was "the first 200 seeds". One of them had shown the bug once, and what a seed plays changes whenever the generator does.
So no entry names a seed now. That bug has a story, `floors_under_an_old_reference_do_not_hide_a_crossing`, which takes 10 ms.

Three drafts of that story were no good, and they show why seeds seldom meet this bug:

| Draft | What happened |
|---|---|
| Traffic falls to a thousandth, under the shipped policy | The policy has the sites push for a while, which makes them drop the old reference |
| The same with no policy | The sites take the fall for a trend, and their floors prove nothing even without the bug |
| A reference that is too large, and a crossing 1.6 s before a heartbeat | The heartbeat brought the sums along in time |

**One build.** Each edit is now a whole expression, and goes in behind a switch that an environment variable turns on. The copy is compiled once, and the bugs that a story or
the simulator catches then take seconds each. The price is that a bug cannot change a type or remove a statement. None of the 18 needed to.

That made a stricter check cheap: a test must also pass with its bug switched off. Before, a test that failed anyway would have counted as a catch.

**The leader that trusts its wall clock** breaks several properties of the model check, and the threads race to find one, so its entry had been loosened to accept any. It now has the
check go on until it finds the wrong SAFE.

## One that was not caught for a while

After [plain rules came to look back](last-wrong-answers.md), `only-the-last-of-several-cuts-is-published` escaped. The ticks that a woken leader has missed no longer come
as cuts of their own, so its story never had two cuts in one step. It is now planted so that a step publishes once, at its end, and has a story of its own:
in `each_of_two_cuts_that_complete_together_is_published`, one site's answers for the end of a wait and for the next beat arrive together.

## After the five redesigns

Three entries were no longer whole expressions of the right type. All bugs go into one build, so none could be tried, and `--check` did not notice, since it compiles nothing.
With those mended, 36 of 43 were caught. Two more failed their tests for a new reason that is as good, and two had to be aimed at the new machine for pages. That makes 40.

Three about keys still passed their tests, since each line had gained a second guard. All three are caught again, which was shown by switching each on in the stories, and not by a run of the whole script.

| Bug | Why it escaped | Now |
|---|---|---|
| An open key does not limit how long a status is served | The prover no longer closes a round while such a key is open, so the last round's limit holds. About 650 random stories gave the same answers with the bug as without | It is `a-round-closes-although-a-key-is-open`, with the same story. **The kernel's own line has no test that needs it** |
| A key that is given up counts as settled | Its story passes for some other guard, which was not traced | A story in which a bound is raised catches it |
| A partial finding fires a keyed rule | The round's and the cut's own flaws still kept the rule UNCERTAIN | It drops those too, and has a story of its own |
