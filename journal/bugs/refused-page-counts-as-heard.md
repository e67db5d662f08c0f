# A page that a proxy before Alertmanager refuses is lost if its incident ends first

**Fixed** by [the pager's cells](../pager-cells.md). Only a 2xx for that very page counts, and any leader tries it until then. The test is `a_page_that_is_refused_holds_up_only_its_own_alert_and_is_shown_by_the_next_leader`.

The rest of this page describes the bug as it stood at `b222729a`.

Found by a tester of the connectors, with the script `alertmanager-refused-page-is-lost`. ff81bee6 has it too.

**How it showed.** For 22 s a proxy answered 403 to the requests that held one rule's alerts. An incident of 8 s within that was never notified. `SafezonePagesUndelivered` was open.

**Cause.** Once a refused request had been sent again in parts, all of its alerts counted as heard of, the refused ones too.

**Fix.** An incident that ends before any replica has taken its page is set aside. It is tried in requests that hold nothing else but the like of other rules, four times a second, and resolves once it has been shown.
While an incident goes on, it goes with the repeats as before. The store has a refused incident as heard, since only 5,000 resolutions of a rule can pass one that it has as unheard.

**What failed.** At first a refused alert went with each second's repeats for 15 minutes after its end. A tester of that fix had a firewall refuse 30 made-up keys, with the scene `waf`.
Long after those had recovered, every request was split, 48 times a second. Real customers' resolutions shared the part that was given up, so their pages stayed open, and another rule's page came after 6 s. That fix was undone.

**Tests.** `an_incident_whose_page_was_refused_until_its_end_still_fires_at_alertmanager`, and `paging/tests/refusals.rs`.

**Cost.** Keys that are refused for good cost up to 12 small requests a second for 15 minutes after their end, and keep `SafezonePagesUndelivered` open as long. A real page that is set aside takes turns with them.

**What is left.** A visitor can make up such keys, so only 10,000 of a rule are kept, and only for those 15 minutes. A new leader does not know which were refused, as that would need a new note in the store.
`an_incident_whose_page_is_refused_is_shown_by_the_next_leader` is expected to fail.
