# A stopped shipper resolves its page

**Fixed.** A tester of the connectors found it, with the script `stopped_shipper_resolves_its_page`.

**How it showed.** Under a window of 5 s, the page of a failing source resolved 27 to 49 s after its shipper got SIGTERM.

**Cause.** That gap does not count as growing, and the leader had its extent only from the last heartbeat, which could be older than the window.

**Fix.** A source's gap that a site still reports is never taken to have left the window.

**Test.** `a_stopped_source_holds_its_page_under_a_window_that_is_shorter_than_a_heartbeat`.

**Cost.** A page resolves only once the site has reported the gap's end.
