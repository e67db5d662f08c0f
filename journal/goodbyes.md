# A site that stops says goodbye

## The problem

A clean stop looked like a death. A round waited 1.4 s for the site, or 0.7 s if another had just gone. In a wave of restarts it then asked the others for more, and found the next dead site in the same way.
The quick rule has about 2 s from a tick until its status lapses, so two such waits cost it its status, and made any crossing late.

## The design

The site's last report has one appended flag, which an earlier release skips. What the leader does with it had three choices.

| | |
|---|---|
| Call the site missing at once | Not built. A calm fleet gets through a quick restart with no cut and no UNCERTAIN, and would lose that |
| Call it missing once any rule waits for it | It lost a page. A site's last report took a plain rule across, a keyed rule wanted one more answer of it, and the plain rule's cut then went without the site. `a_crossing_that_a_site_reports_just_before_its_goodbye_pages` shows that |
| **The same, once every rule with the 3 s deadline has finished with its last tick or waits for it too** | Chosen. Slow rules are not waited for: they never were for longer than 1.4 s |

All sites that have said goodbye go together, so a wave costs a round one more attempt and not one for each.

The site waits for the acknowledgement, for 350 ms at most. A socket that is closed with an order on its way is reset, and a goodbye that still had to be sent again is then lost.

## What it gains

In `a_round_does_not_wait_for_a_site_that_has_said_goodbye`, the round is over within 0.2 s of its tick, against 1.4 s. In the outside review's benchmark of the leader, with 200 sites restarted 13 at a time, the quick rule had no status for 0.5 s, against 1.1 s.
Those are single runs on busy cores, and no crossing was late in either. With every kill of a site turned into a clean stop, 200 fresh seeds of the simulator broke no promise. The simulator does not draw clean stops by itself.

## What it costs

A stop takes one round trip longer. A restart that is over within 1.4 s, under a rule that needs the site at every beat, used to pass unseen. It is now UNCERTAIN for a moment if a beat falls before the new process has linked.
A pair's member says no goodbye, even if it is the only one left, and a goodbye does not outlast its leader. Both fall back on the old wait.
