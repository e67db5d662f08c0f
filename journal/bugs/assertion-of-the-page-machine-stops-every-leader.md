# An assertion of the page machine could stop one leader after another

**Fixed.** Found by the outside review of a8ed07c0, from reading. No history is known that fails one.

**Cause.** The machine's assertions depend on an alert's stored state, and a release aborts on a panic. The next leader would load the same state.

**Fix.** They are checked only in debug builds, which the tests and the saved plans use. So are the two in `Watch::take_sums`, which read that state too. The four that remain in `monitor/statuses` check one leader's own rounds, and read nothing that is stored.

**Cost.** A sweep of the simulator in a release build no longer checks them. Set `CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS=true` for that.
