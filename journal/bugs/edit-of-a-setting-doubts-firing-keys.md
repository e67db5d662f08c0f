# An edit of a setting put thousands of firing keys in doubt for a moment

**Open** for streams that take over 2.4 s to start. An edit that changes the beat is stored just after the next old beat has been judged. The standing statuses then have about 2.4 s for the first new round, where they had as little as 0.9 s. The edit waits up to 1.5 s for that.
`firing_keys_are_not_doubted_while_the_first_whole_round_of_a_shorter_beat_is_on_its_way` makes the edit at each of the 15 ticks of a beat, with large reports 1.3 s late.
Streams still start again, so names that take longer than that to send are doubted, as at a takeover. Keeping the streams across a change of beat would end that too, and was not built.
`firing_keys_are_not_doubted_however_long_the_streams_of_a_shorter_beat_take_to_start` is expected to fail. There was no time to try keeping the streams.

## Before that

Found by the outside check in `checks/`.

**How it showed.** In `checks/storm.py` at da4692e5, 6,025 keys of one rule were firing when `coordinators_apart` was edited. No rule changed, and no node was away. The cores were nearly full.
All 12 sites had installed the edit within 0.7 s. About 1.9 s after the edit, every one of those keys became UNCERTAIN with `filling`, and then FIRING again. Both changes bear the same time, and reached the stream about half a second apart.
No poll saw the doubt, and no page resolved. That breaks [promises D3 and R1](../../checks/promises.md).

**The cause.** That edit shortens the beat, here from 1.5 s to 0.5 s, and the leader begins at the last tick of the new beat. Sites had kept their groups only at the old beats, so they answer for that tick with `filling`.
The old statuses stand meanwhile, but only until 2.65 s after the last old beat. On the busy cores the sites' first updates took longer than that. The leader then judged that round and a whole one in the same step, and published each.
It takes an edit that changes the beat, at some moments of the old one, and reports that are over a second late. A story with those has the same two changes at one instant, and no change of the rule's own status.

**The fix.** A round for which some site says `filling` is published together with the next, if that is at hand in the same step. Such a round starts and stops no alert, and whatever doubt is left at the end of the step is still published in it.

**The cost.** None.

**What is still open.** If the whole round is not at hand when the old statuses run out, the keys are UNCERTAIN until it is: for up to 0.7 s in the story, with large reports delayed by 1.3 s. To hold them longer would serve a status past its deadline.
To begin at the last old beat would not do, since that need not be a tick of the new one, and the sites lack the ticks that follow it too.

Once, in `checks/groups.py --seed 9040` at b7264784, a calm key said `filling` in two answers, half a second after another rule's `max_groups` was edited. That is not traced, and was not in the same seed's run at e27d5a00.
