# Time belongs to the fleet

**The problem.** At 25d0f9c every node took ticks from its wall clock. A leader whose clock stepped forward and back took no
cut for as long as the step was, and served SAFE meanwhile. A site that was an hour ahead for over a minute gave up its log.
One that was half a second ahead made every rule UNCERTAIN. The simulator saw none of this: it excused a clock step for as long
as it lasted, and then for as long again as it was large.

## What we considered

These were weighed by reasoning. Only the last was built.

| Way | Why not |
|---|---|
| Doubt a step for a minute, then follow it, as [the site did](site-clock.md) | One node cannot tell a wrong step from a correction. Waiting only moves the damage |
| Have the leader stamp its messages | In a calm fleet it sends none, and answering heartbeats would double the traffic. It also makes one wall clock everyone's |
| A reading in every report | Stateless, but several bytes on every heartbeat, to say what its tick nearly says already |
| Estimate the offset from one message | A pause or a jam looks just like a clock that is behind. A leader that woke to a queue of old reports would set itself back |
| Step when most wall clocks step | A bad time server reaches most machines at once, and a step forward empties every window for good |
| **Run off the steady clock, bound each other's time with echoes, and slew** | |

Under NTP the steady clock is disciplined too, so the two differ only by steps. Ignoring the wall clock once the time is known
therefore costs nothing in a sound fleet. The exchange is needed only at a start and for machines that drift.

Time is a matter for each link, and is never relayed. That kept it out of the leader, the kernel and the site's state machine:
`Coordinator` converts on the way in, and `SiteClock` wraps reports on the way out.

## What it costs

No message while clocks are sound, but for one answer on each link when a site starts. A heartbeat grows by 2.4 bytes on average, one of
them to say whether it has a reading (`keeping_time_costs_a_heartbeat_two_bytes`). `safezone-lab backtest --suite calm --seeds 1..1` at 2713c23
gave 0.116 messages and 18.4 wire bytes for each site and second, so that is about 1.4% of the bytes.

With two of five crystals 50 ppm fast and slow and no NTP, a simulated day stays within 250 ms of the true time and takes fewer
than 200 messages in all (`crystals_that_drift_for_a_day_are_kept_together_by_a_few_messages`).

The price is that a fleet which starts on a wrong time is slow to leave it. [docs/internals/time.md](../docs/internals/time.md) says what to do then.

## How it is checked

The simulator now excuses no clock step at all, and draws steps from 100 ms to 25 years. One story steps the leader, a standby
or a site by six amounts, and demands the very same changes, epochs and cuts as with no step. Four tests do the like to real
processes under load, with no fault declared to the checker.

## Wrong guesses

- **A leader should catch up as soon as most nodes are 100 ms ahead.** While it slews back toward the wall clocks, the sites that it
  has not yet corrected are just that. It stepped forward again, and was still 531 ms off after an hour. The margin is now 300 ms.
- **One tolerance serves both to agree and to correct.** Over a 200 ms round trip, a clock 150 ms ahead neither looked right nor was certainly
  100 ms wrong, so its site asked for ever (seed 1007995). A guess that does not look right is now moved by whatever is certain.
- **A coordinator that does not know the time can simply sit still.** Its other start-up wait then did not run either, and a lone
  coordinator that returned to missing sites said so late (seed 1000609). The two now run together.
- **A site with nobody to ask is rare.** `safezone local` starts every site before any coordinator. So the wait ends as soon as all
  connections are refused, and a wrong guess that no batch rests on is taken back for free. The first version began a new log.
