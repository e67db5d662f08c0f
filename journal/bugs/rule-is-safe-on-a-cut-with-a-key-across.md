# A keyed rule's own SAFE can name a cut on which a key is across

**Fixed.** When a `keep_firing_for` ends between two beats, the rule's SAFE names the cut of the beat before. Every key was checked there, and the one that recovers was back already, although its wait had not ended. So no key is across on that cut, and the status comes no later. The test is `a_keyed_rule_is_not_safe_on_a_cut_between_beats_on_which_another_key_is_across`.

The rest of this page is from before that.

Found by a tester who checked a record of clients' requests against the promises.

**How it shows.** A rule has `keep_firing_for = "2s"`. Its last firing key recovers, and another crosses just before that wait ends. The rule turns SAFE on a cut that has the second key's failures, and fires again a second later.
Calm keys borrow the rule's cut, so the second key too is answered as SAFE on it meanwhile. It takes no fault. Each key's own changes are true, and its page is in time.

**The cause.** A wait that is no multiple of the beat ends on a cut between two beats. Only the keys whose waits end are asked for there, and the others were last proved at the beat before.
`Monitor::summarize` names the latest cut all the same. By reading, calm keys also borrow such a cut when a `for` ends between beats.

**What was tried.** The rule's own FIRING was held until a cut at the next beat, which the kernel asked for. The story then passed, as did the other stories of groups and waits. It was not kept, and was not run in the simulator.
The rule then fires for up to a beat while none of its keys does, which breaks another promise. And by arithmetic, under a `keep_firing_for` of 1.6 s its SAFE can come 2.9 s after it was due, before any delay of the network or the store.

Naming the last cut of a beat is no better, since the first key was still firing there. A true cut needs the sites to check every key at the tick at which a wait ends, which changes the protocol.
