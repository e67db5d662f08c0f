# A site that restarted while its answer was being fetched held up a keyed rule for 10 s

**Fixed.** It needs no edit, and it was not new: an edit only makes the leader ask about many keys at once.

Found by the outside check in `checks/`.

**How it showed.** In `checks/operations.py NEW_FOLDER --trial edits-and-restarts --seed 5300`, a healthy rule was UNCERTAIN with `filling` for 5 s, from an edit of its `max_groups` until the next edit. Site-2 had been killed 0.5 s after the first.
The reason named site-0, but that is only what any edited rule says until its first cut. Forty such edits and restarts on real processes showed it again: one took 10.6 s, and eight more about 2 s.

**The cause.** A site announces an answer that is large, and the leader fetches it in pieces. The leader knew such a part by its site and its number, and not by the process that had announced it.
The site's next process was asked the same query, and its answer had another length, since it lacked the older ticks. The leader ignored that as a bad piece of the old answer, and excused the site for 10 s because a transfer was under way.
Had the lengths been equal, it would have joined the pieces of two answers.

It had two siblings. A large query that had gone to the old process still counted as on its way, so the new one got it only 1.4 s later. And when a fetch for the old process's update reached the new one, the reply that there was no such update
was taken for its announcement. The site then owed an update that it would not have for a long time, and was probed at every beat.

**The fix.** When another process comes to speak for a site, the leader drops that site's parts and forgets which large orders it was sent. A reply that a part is gone announces nothing.

**The cost.** A large order may go to a restarted site once more.

**The tests.** `a_site_that_restarts_while_its_answer_is_fetched_does_not_hold_up_the_rule` and `a_site_does_not_owe_an_update_that_it_says_it_does_not_have` fail without the fix.
With it, none of 45 edits and restarts on real processes took over 0.8 s.

**Attacked** by reading. The last words of the old process, and those of a clone that is not believed, are turned away before they could drop the new one's parts. A site that claims a new process in every report drops only its own parts, and still pays for their decoding.
