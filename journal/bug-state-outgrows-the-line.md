# On a narrow line, statuses are late after a takeover or a site's return

**Open.**

**How it shows.** The plans `failover-on-a-full-line`, `seed-840`, `flooded-leader` and `stream-start-overfills-a-narrow-line`. The line into the coordinator is narrow beside what the sites have to
say of their keys: 1,000 failing keys at each of 24 sites on 1.2 Mbit/s, or names of 1,000 bytes on 0.3 to 2.8 Mbit/s. A keyed rule is then late, by about 0.4 s in the plans with long names.

**Cause.** A new leader trusts nothing of the old one's, and a site that returns starts a new stream. So every exception is spelled out again before any key of the rule is judged. The leader's window
for fetching also starts at 8.4 kB and doubles with each round trip, which takes a second at 200 ms.

**What was tried.** Nothing that mends it. Giving every key's age in the start of a stream made `seed-840` worse, and was taken out again. A window that grows faster would overfill the narrowest of these lines
sooner, and was not tried. A real fix is for standbys to keep the streams' names, or for a rule to be judged from an update's most urgent keys before the rest have come.

`takeover-restates-a-crowd-first` and `restarted-site-waits-for-the-next-beat` were late by 0.1 s. Nothing was done about their causes, and both still fail now and then. The first passes under its own timings now. The second, in which a keyed rule is
whole only at the next beat after a site's restart, passes under its own timings too. Its timing 106 still fails, and is saved as `restarted-site-is-whole-only-at-the-next-beat`.
The checker calls that one wrong, because the UNCERTAIN comes a lease after a fault, though it lasts only 0.1 s.
