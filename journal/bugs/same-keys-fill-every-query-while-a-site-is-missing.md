# While a site is missing, the same keys fill every query, and the others wait

**Fixed.**

Found by a sweep of the simulator.

**How it showed.** In the plan that was shrunk from seed 950150770, a leader begins a new term as a site turns hostile and the fleet is edited. A query has room for about five of the rule's 15 firing keys.
Clients held the rule's old FIRING for 0.2 s after UNCERTAIN was due.

**The cause.** A monitor that has just started asks for whole cuts until each key with an alert has been judged once. It leaves out the keys that have a whole cut already.
No cut is whole while a site is missing, so none was left out, and the same few keys were asked for again and again. The others got their turn only from a later round.

**The fix.** During a doubt, and until each key has been judged once, the keys that have any cut are left out.

**The cost.** None is known. Those keys are still judged at each round.

**The test.** The plan `keyed-rule-is-late-after-edits-beside-a-hostile-site` fails without the fix. The seed itself is still late, for [another cause](edits-in-a-row-keep-a-new-leader-from-serving.md).
