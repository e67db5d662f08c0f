# A grouped rule's own FIRING can name a cut on which no key is across

**Fixed.** It was an untrue cut, against [promise C1](../../checks/promises.md).

Found by the outside check in `checks/`.

**How it showed.** In `checks/promises.py --trial options-failovers --seed 5600` at 76a9b6d7, every node had just been killed and started again. The new leader restated a key as FIRING, on a cut where it was at 0.47 against a limit of 0.25.
In the next epoch the rule itself was FIRING, on a cut 1.5 s later. That key was at 0.24 there, and no other was across. Both were SAFE on that later cut 22 ms afterwards. It was one of 269 such cuts in that trial, and no other trial had one.

The status itself was allowed, since the recovery was not yet due. Each key's cut was true, and pages go by the keys. A client that reads the rule's own cut is misled.

**The cause.** `Monitor::summarize` takes the side from the keys as they were last judged, and names the latest cut. A new leader gives its first status once every key is settled at its first round.
By then a second round can have made a later cut, at which the firing key is still open. [An earlier fix](own-finding-comes-before-its-keys.md) covered only the claim that no key is across.
From reading, 010f926 chose the cut in the same way, and urgent news while keys are open can do the same with no new leader.

**The fix.** If every key that is across is still open at the latest round, the rule names the last cut of one of those keys. It does so only if that cut is as whole as its own finding,
and is later than the last cut on which the rule was not across, so that its cuts stay in order. Otherwise it names the latest cut, as before.
It still always names a cut, since naming none [has cost the calm keys their SAFE before](own-finding-leaves-out-unwatched-keys.md).

**The cost.** None in time or messages. The rule's cut can be a round older than it was.

**The test.** The story `a_grouped_rule_fires_only_on_a_cut_on_which_a_key_is_across` fails without the fix.
