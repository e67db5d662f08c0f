# Under a lease of 1 s, keys went on firing long after their recovery was due

**Fixed.** With no fault, 700 restless keys at 12 sites fired for up to 14 s too long, under `for = "1s"` and `keep_firing_for = "10s"`. The backtest listed that, and exited with 0.

**Cause.** A rule whose `for` is a lease or more took up to five steps that ask only some sites, with no regard to time, since it usually has 9 s for a round. Under that lease it has 0.5 s.
That the rounds then fell behind, and waits began again after the gap, was inferred from the code and not traced.

**The fix.** A rule whose rounds are a beat apart or less takes one such step, and only if there is time, like a rule with the 3 s deadline. Eight seeds of that backtest now break no promise. A backtest that breaks one exits with 1.

**The tests.** `restless_keys_recover_in_time_under_the_shortest_lease` and `a_replay_that_breaks_a_promise_is_an_error`.
