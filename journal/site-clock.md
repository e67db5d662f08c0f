# Sealed ticks and a clock that steps

These choices were made by reasoning and checked by tests (`crates/site/src/writer/tests/clocks.rs`). I measured no alternative.

**The problem.** A sealed tick must not change after a restart with the clock set back. An idle site logs nothing, so its log
does not say how far it has sealed.

| Way | Why not |
|---|---|
| An fsync for each tick | 8,000 a second for 800 idle sites on one disk |
| An unsynced write for each tick | It puts the disk on the path of every seal, and a power loss drops it |
| Saving a tick 10 s ahead, and resuming there | Every restart would be missing for 5 to 10 s |

I took the third, and added what takes its cost away: the difference between the wall clock and the time since boot. No
tick is sealed before that difference says so, and so a new process in the same boot knows exactly how far the old one came.
Only a reboot pays the 10 s. It costs one small fsync every 5 s, in place, which works on a full disk.

At first a site went on sealing while its stamps ran ahead after such a reboot. Each seal was true of its stamps, and yet
the site vouched for a present that its new records were missing from. It now seals nothing until the clock has caught up.

**A step far forward, and back.** This part has been replaced by [fleet time](fleet-time.md). Following the step empties the window, removes the log for its age, and seals ticks
that the clock will not reach again for years. Never following leaves a site whose clock was put right missing for ever.
A site cannot know which of the two times is right, so it waits a minute on its old time: a step that is taken back
costs nothing, and a right one costs a minute. A step that lasts is followed, with a caveat for the records that it pushed out.
If the clock then returns, the future ticks cannot be unsealed, so the site begins a new log. The price is that a clock set far
back for over a minute also costs the log. That is said aloud, and lasts one window.
