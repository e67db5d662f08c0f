# After a clone was believed, its site can be doubted for longer than is promised

**Open.** A calm clone that stopped as the leader was lost looks just like one that took input until the next leader's first probe. Only the later date cannot say SAFE over lost input.
[The guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) now count the window from the end of that failover, for which the simulator allows 1.5 s. The plan passes under 300 timings.
`input_is_lost_only_until_a_clone_stops_although_no_leader_runs_then` is expected to fail.

## As it was found

The plan `believed-clone-is-doubted-too-long` is a known failure.

Found by a sweep of the simulator.

**How it showed.** A clone is believed while its site is cut off, and then stops. The leader is lost a second later. A keyed rule stays UNCERTAIN with `lost_input` for 0.1 s beyond a window and 3 s from when the clone stopped.

**Cause.** The clone may have taken input until it stopped, and a calm process is silent. So all that a leader knows is that it stopped between its last report and the first probe that it left unanswered.
`Identity::admit` dates the loss from that probe. Here that is the new leader's, 1.4 s after the stop, and a keyed rule is whole only at the next beat.

**What was tried.** Dating the loss from the last report would allow SAFE over input that the clone acknowledged afterward, so it was not done. The two cases look the same to a leader that was not there.
A date that an earlier leader has settled is [now kept](forgotten-duplicate-is-doubted-again.md), but here the first leader is lost before it believes the site again.
To store the time of the first unanswered probe would mend this one plan, and was not built. The clone may answer after that write, and take more input. If the leader is lost before it stores that too, the next one
dates the loss too early, and says SAFE over acknowledged input that is missing. Nor could it mend the bug: if no leader runs when the clone stops, nothing is left that says when it did.
[The guarantees](../../docs/reference/edge-cases.md#when-an-answer-may-be-late) count the window from when the second process stops.

**An attempt that was built.** While the site waits to be believed again, its own input is noted as lost, up to the next whole second. That was taken back once it was believed, which dated the loss half a second sooner
and made a plain rule SAFE that much sooner. The plan failed as before. The loss was still dated 2 s after the stop, at the new leader's first probe, and a keyed rule's calm keys are proved only at the next beat.
It was not kept, since it lowers a mark that otherwise only rises. No leader can date the loss sooner, and to prove calm keys between beats, sites would have to check their floors at other ticks.
Nothing untrue is served: the checker calls the 0.1 s wrong only because it comes a window after the fault.
