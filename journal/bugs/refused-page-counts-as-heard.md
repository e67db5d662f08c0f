# A page that a proxy before Alertmanager refused was lost if its incident ended first

**Partly fixed.** Found by a tester of the connectors, with the script `alertmanager-refused-page-is-lost`. ff81bee6 has it too.

**How it showed.** For 22 s a proxy answered 403 to the requests that held one rule's alerts. An incident of 8 s within that was never notified.

**Cause.** Once a refused request had been sent again in parts, all of its alerts counted as heard of, the refused ones too.

**Fix.** A refused alert stays unheard of. It goes with each second's repeats, and its resolution waits until it has been taken.

**Tests.** `an_incident_whose_page_was_refused_until_its_end_still_fires_at_alertmanager` and `an_incident_that_ends_while_a_proxy_refuses_its_page_is_shown_once_that_is_taken`.

**Cost.** Requests are split for as long as such an alert is tried.

**What is left.** It is given up 15 minutes after its start. A visitor can make up keys that a firewall refuses for good, and those would otherwise pile up and spoil every request of their rule.
`SafezonePagesUndelivered` is open meanwhile. `an_incident_is_shown_however_long_a_proxy_has_refused_its_page` is expected to fail.
