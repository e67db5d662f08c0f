# Thousands of customers that fail together fire after the 3 s

**Fixed.**

Found by the outside review of `010f926`.

**How it showed.** `sudden_storm_is_late`: 800 sites in the backtest, up to 200 ms away, and a rule with no `for`. With no loss, 6,000 customers fired after 3.1 s. At 1% loss, 2,000 took 4.0 to 4.9 s.

**Cause.** After the beat, five steps each waited for the slowest site: the announcement of its update, the fetch of that, new lenders' floors, the query, and the fetch of its answer. Among 800 sites
nearly every step waits for a lost packet, which takes about 600 ms.

**Fix.** All three parts are only for rules with the 3 s deadline.

- If at least 200 healthy keys go across at a site at one beat, and they are at least one in 16 of its keys, it states their sums in place of floors. If every site does, that is a cut with no query.
  It goes on for two minutes, or until the leader directs otherwise. The leader takes over only keys that half of the sites push, so one site's outage does not make the others push.
- The leader does not wait for new lenders when most of the open keys look like incidents.
- The answer to a query for one tick is sent whole, as the sums of pushed keys are.

| Storm, at 800 sites | Before | After |
|---|---|---|
| 6,000 customers, no loss | 3.1 s | 1.7 s |
| 2,000 customers, 1% loss | 4.0 to 4.9 s | 2.0 to 2.2 s |
| the same at only 700 of the sites | not run | 2.7 to 3.0 s |

Those are three seeds under loss. The last row was 3.1 to 3.2 s while answers were still fetched, and has little to spare.

**Tests.** `a_storm_at_every_site_fires_with_no_round_trip` and `a_storm_at_most_sites_fires_after_one_round_trip` in the stories. Both fail without the fix.

**Cost.** Nothing while the fleet is calm. In a storm these bytes do not wait for the leader's window: up to 4 for each sum, from all sites at once. The line has to carry about as many at each later beat, since
the keys are pushed. A site that has a storm alone reports at every beat for two minutes.

**Review.** The storm at 700 of 800 sites, at 1% loss, took 2.3 to 2.8 s under six seeds. In the simulator, 1,000 customers failed at 18 or all of 24 sites, on lines of 0.4 to 4 Mbit/s. All fired within 1.9 s, and no site went missing.
In stories, three storms in a row of 250 keys came to one, two or three sites, with room for as few as 300 keys, and a takeover, a restart or an edit in the second. All fired and recovered within 3 s, and nothing was UNCERTAIN.
