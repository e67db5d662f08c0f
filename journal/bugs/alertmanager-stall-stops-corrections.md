# After Alertmanager had stalled, a finished alert stayed firing there and hid the next incident

**Fixed.** `010f926` has it too.

Found by a tester of the clients and connectors, with a real Alertmanager.

**How it showed.** Alertmanager did not answer for 8 to 15 s, and a rule recovered meanwhile. Afterwards its alert stayed firing there for up to 100 s, and a second incident in that time notified nobody.
Either a repeat that had been given up was handled after the resolution, or a leader that began during the stall took the resolution for sent.

**The cause.** A resolution is sent once, and after that only if Alertmanager lists the alert as firing. A long list is costly, so the leader rested for ten times as long as the last listing had taken.
It did that too when the listing had only waited out a stall or had timed out, which is just when the next one is needed.

**The fix.** A listing counts as having taken at most 0.2 ms for each alert, of those that were last listed or that the leader holds, whichever are more. Alertmanager took 0.55 s to list 10,000.
So with up to 500 alerts the next listing follows after 1 s, whatever became of the last.

**What it cost.** An Alertmanager that is over four times slower than that rests for less than nine tenths of the time. One whose list of other senders' alerts never arrives within 10 s is asked again after 1 s.
In a storm of 10,000 alerts, a stall can still put off the next listing by 20 s. A listing whose request is lost still takes its 10 s to time out.

**The test.** `alertmanager_is_soon_asked_again_what_fires_after_it_has_stalled`.
