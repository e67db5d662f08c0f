# A key that was too long made another UNCERTAIN after a cold start

**Fixed.** Seed 950033205 found it.

Found by a sweep of the simulator.

**How it showed.** A rule had one key that was too long, and then no leader for 13 s. A watched key that had crossed meanwhile was UNCERTAIN with `too_many_groups` until it fired, where it should have been pending.

**The cause.** The store says only which rules had unwatched keys, so a leader with no last view takes any key for one. That mark was set for a key that is too long as well, although such a key stays too long and casts no doubt on any other.

**The fix.** The mark is set only if some other key may be unwatched. An edit that raises `max_key_bytes` sets it, until the next whole round.

**What it cost.** Nothing.

**The test.** The plan `long-key-doubts-another-after-a-cold-start`.

**Review.** The narrower mark gave a wrong SAFE if `max_key_bytes` was raised and every coordinator was lost before the next round, since the mark came only then. [That is mended](raised-bound-is-safe-until-the-next-heartbeat.md).
