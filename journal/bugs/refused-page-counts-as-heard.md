# A page that a proxy before Alertmanager refuses is lost if its incident ends first

**Open.** Found by a tester of the connectors, with the script `alertmanager-refused-page-is-lost`. ff81bee6 has it too.

**How it shows.** For 22 s a proxy answered 403 to the requests that held one rule's alerts. An incident of 8 s within that was never notified. `SafezonePagesUndelivered` was open.

**Cause.** Once a refused request has been sent again in parts, all of its alerts count as heard of, the refused ones too.

**What failed.** A refused alert stayed unheard of for 15 minutes, and went with each second's repeats. That passed the script. But a tester of the fix had a firewall refuse 30 made-up keys, with the scene `waf`.
Long after those had recovered, every request was split, 48 times a second. Real customers' resolutions shared the part that was given up, so their pages stayed open, and another rule's page came after 6 s. A visitor can cause that, so the fix was undone.

**What is left to try.** Refused alerts could go in requests of their own, a few a second.

**Test.** `an_incident_whose_page_was_refused_until_its_end_still_fires_at_alertmanager` is expected to fail.
