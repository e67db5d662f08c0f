# The second Alertmanager pages an ended incident again, and never resolves it

**Open.** Found by a tester of the fixes, with the script `standby_alertmanager_pages_again_and_never_resolves`.

**How it shows.** A clustered pair has the example routes. While a rule fires, the lone coordinator is paused for 9 s, and the rule recovers 4 s later. On-call is told firing, resolved, firing, and nothing more. A pause of the first replica can do the same.
It came with [the standby's inhibition](alertmanager-replicas-page-again-after-each-resolution.md): at ff81bee6 the repeat came too, but resolved. It was seen at e8315838.

**Cause, by reading.** In `take_role` (`alertmanager/cluster.rs`), the first replica's 8 s run on through the leader's own pause, so the second is told to notify for a moment. When it stands by again, it still sends the copy that had passed the inhibition, and the resolution of that is inhibited.

No fix of this case has been tried yet, and no test shows it.
