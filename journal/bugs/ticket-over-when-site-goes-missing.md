# A site's tickets resolved as "over" when it went missing

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** A site whose input had stopped was shut down. Its `SafezoneInputStopped` resolved with "This is over", although no record had come, and opened again when the site returned. So did `SafezoneSiteFaulty`.

**The cause.** A missing site had no trouble but that of being missing, so the others counted as ended. [A rule's ticket](missing-site-closes-rules-ticket.md) had the same bug.
And a site saves how long it has been idle only now and then, so after a restart that can begin again from zero.

**The fix.** While a site is missing, those two tickets stay as they are. Retiring the site, or putting it in maintenance, still resolves them.
`SafezoneInputStopped` also stays until the site's log has grown, if this leader saw the input stopped.
`SafezoneRecordsRejected` is left alone: it says that records were turned away in the last five minutes, and a site that has been down for so long has turned away none.

**What it cost.** A site that is down can have three tickets open, and not one.

**The tests.** `a_site_that_goes_missing_keeps_its_other_tickets_until_it_is_seen_to_be_well` and `a_restart_that_forgets_how_long_input_has_been_stopped_does_not_close_its_ticket`.
